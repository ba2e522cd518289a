# `rtcwake` could suspend a board with no alarm left

**Found by** the reader of the libraries, a model, in util-linux's source. Nobody has seen it on a board.

**Cause.** It sets the alarm, syncs, and then suspends without looking again. The node ended it only 10 s after its time.

**Fix.** If the machine has been awake for the whole nap and `rtcwake` still runs, it gets SIGTERM, which is before its alarm. Other commands are left alone, since one that switches a radio off is always
running then, and is about to switch it on.

**Test.** `an_rtcwake_that_has_not_suspended_by_the_end_of_its_time_is_ended`, with a stand-in. **Cost.** None. A script that calls `rtcwake` is not covered.
