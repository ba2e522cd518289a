# An edit at a post that was apart was dropped

**Found by** the tester of the manual's limits, a model. Of two edits to one group, layer or rule on the two sides of a partition, one vanished with
no word (L11).

**Cause.** Only the higher-ranked version of a fact was kept. The rule that keeps both was applied only to what posts had from before they shared
anything.

**Fix.** That rule now holds for every edit that another displaces without knowing of it. A group or layer is kept as `NAME (post N)`, and a rule
stays in force. The author makes the copy, and so does a post that corrects a wrong clock's rank, since the author may then never see the clash.

**Tried, and wrong guesses.** At first every post that saw the clash made the copy, so a layer crossed several times, and a deleted copy came back as
a copy of a copy. Even one copy made 4 of 20 timings of seed 9000041057 late, which led to [the cause of late
layers](large-layers-are-late-through-small-stores.md).

**Test.** `nothing_that_was_set_at_a_post_is_dropped_by_an_edit_that_did_not_know_of_it`.

**Cost.** An operator has a copy to delete. A second clash replaces that post's first copy. An edit whose author runs 0.5.0 or has burnt is still
lost.
