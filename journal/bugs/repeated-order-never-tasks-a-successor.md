# A repeated order never tasks a successor

**Found by** the tester of the operator's tools, a model.

**How it showed.** A member was revoked when a file and a task after it were ordered. Repeating both commands sent its successor only the file, and the task stayed `expired`.

**Cause.** The post gave the member up for good because its file was refused, which a repeat can mend.

**Fix.** The member is `refused`, as it is for a plain task, and a repeat tries it again. Leaving it `held` would have kept `--wait` running for the whole lifetime. The task's command now fails for such a member, as the manual says.

**Test.** `test_repeating_both_orders_gives_them_to_a_revoked_members_successor` in `tests/post/test_held_tasks.py`, and the script of this name.
