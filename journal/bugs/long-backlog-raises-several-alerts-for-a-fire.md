# A long backlog raised several alerts for one fire

**Found by** the tester of the clients and connectors, a model, on real processes.

**How it showed.** A sensor's backlog of three days, with about 70 fires, reached two posts. 12 to 16 fires kept two to six alerts.

**Cause.** A post remembered 32 bursts of hot readings for each node and rule. The other post's news of another time pushed out the burst in hand.

**Fix.** It keeps up to 512 while they are less than an hour old in its own memory, and forgets first the one that has had no news for longest.

**What failed.** Forgetting the stalest, with room for 32, made it worse: 19 and 23 fires on two seeds. The other post's alerts come dozens at a time. With the room, both seeds have none.

**Test.** `news_of_other_times_does_not_make_a_long_backlog_repeat_an_alert`.

**Cost.** A node with hundreds of fires in one backlog takes about 100 kB for each rule, until its next reading an hour later.
