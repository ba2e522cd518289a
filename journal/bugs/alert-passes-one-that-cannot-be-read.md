# An alert that was never served ended in doubt, because a later one passed it

- **Found by** the tester of the core, a model.
- **How it showed.** Its key was revoked while it waited behind a backlog. It ended `in_doubt`.
- **Cause.** `alerts_ahead` passed over an entry whose body was gone, so the mark for alerts covered it. A bad page does the same.
- **Fix.** Such an entry is withdrawn first, as a stale one is, wherever it lies in the stretch.
- **Test.** `core7/alert-under-a-revoked-key-ends-in-doubt.py`.
- **Cost.** None.
