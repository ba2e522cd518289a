# A restarted source idles, and loses readings with its disk

**Found by** the fault search, as seed 5,033,000,703. The tester of the radios, a model, showed it on real processes.

**It showed** at 3 kbit/s and 10%. After three restarts, a source stopped sending beside its destination, with airtime in hand. Up to 7 of 25 readings burnt with it.

**The cause.** The destination polled the source's backlog, and each reply said that the source was short of airtime. The destination took each for a refusal of its own normal lane, and doubled its wait.
The answers to the source's offers were in that lane.

**The fix.** The reply to a poll declines nothing. A wait for a peer's airtime ends when that peer asks something and is no longer short.

**The tests** are the script, case 5033000703 and `polls_of_such_a_backlog_do_not_hold_back_the_answers_to_it`. The case is the shrunk seed with its contact 30 s longer: 0.5.0 fails it at 6 timings of 20.

**What is left.** The shrunk seed itself fails at 4 timings of 20, down from 13, and is kept as `restarted-source-lacks-the-airtime`. In the one that was traced, the source sends all that it earns.
Its readings take 150 bytes each on air, and so 135 s to earn. The whole seed has 50 restarts, and always fails. See [duty cycles](../duty-cycles.md#spending-what-the-law-allows).

**A wrong first fix** ended every wait that had no promise of a poll, and cut an overloaded valley to a third of its peak. No cost of the present one was seen.
