# A cancelled waiting task was shown as expired, and then ran

**Found by** the fault search, in seeds 1999500320 and 1999504264.

**How it showed.** A post was restored seconds after a cancellation, and sent the task that it had shown as `expired`.

**Cause.** The start that had taken the order took its own word that the task would never be sent. A plain task's cancellation has always left that to the device.

**Fix.** A member answers every call-off, and the task is `overdue` until then. If it was surely never sent, the end of its lifetime does as well as the answer.

**No design stops the run.** If nothing has left the post since the cancellation, then the restored post and every other node are in the same state as if there had been only a restart. In that story the task must run.
Seed 1999500320 stays listed for that alone.

**Tests.** `a_cancelled_one_is_expired_only_once_no_restore_can_make_it_run`, and `test_a_task_that_was_shown_as_expired_does_not_run_from_an_old_folder_beside_a_new_disk`.

**Cost.** Each member sends one more control message. An absent member, or one of 0.5.0, keeps a cancelled order `waiting` until its lifetime ends.
