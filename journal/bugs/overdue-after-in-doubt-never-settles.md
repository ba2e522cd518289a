# A cancelled task's last report was `overdue`

**Found by** the tester of the clients and connectors, a model, on real processes.

**How it showed.** A cancelled task was reported `in_doubt`, then `overdue` as its lifetime ended, and then nothing. A program that waits for `overdue` to settle waited for ever.

**Cause.** A source asks no more about a message that its destination has given up in doubt, but still owes the warning.

**Fix.** It repeats `in_doubt` in the same batch as that warning. A doubt that ends by its lifetime already had those three reports. Leaving out the `overdue` would break the promise that it comes as a lifetime ends.

**Test.** `a_task_that_is_given_up_early_and_ends_in_doubt_is_overdue_only_at_its_end`. It and two tests in `holdups.rs` had demanded the old reports, and now demand one more.

**Cost.** One report for each such message.
