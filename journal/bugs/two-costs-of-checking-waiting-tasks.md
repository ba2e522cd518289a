# Two bugs that the checks on waiting tasks bred

Both are open, and their scripts in `tests/bugs/scripts/orders/` are expected to fail. The tester of those fixes, a model, found them on real processes. Neither 70caa6a3 nor 0.5.0 has them. **No fix was tried,** for lack of time.

**A restored member ends a task whose file it has** (`restored-member-ends-a-task-whose-file-it-has.py`). A ledger lists only its last four groups' files. After any loss, `has_had` no longer takes an older one
for this disk's, although the copy was made after it. Trusting it again would run a task without its file on a wiped member, which is worse. A fix could store each ledger's floor when the loss is noted.

**A cancelled task stays overdue** (`cancelled-held-task-stays-overdue.py`). Since 9e95c74f, a post that restarted between the file's order and the task's waits for the member's answer.
A revoked member gives none, and nor does one of 0.5.0. The change stays, because without it a task that ran is shown as `expired`.

**A wrong guess.** I first sent each file to one member. It then went as a plain copy, the ledger had one stretch, and the first bug did not show.
