# An edit at a post that was apart was dropped

**Found by** the tester of the manual's limits, a model. Of two edits to one group, layer or rule on the two sides of a partition, one vanished with
no word (L11).

**Cause.** Only the higher-ranked version of a fact was kept. The rule that keeps both was applied only to what posts had from before they shared
anything.

**Fix.** That rule now holds for every edit that another displaces without knowing of it. A group or layer is kept as `NAME (post N)`, and a rule
stays in force. Any post that sees the clash makes the copy, with the rank of the edit, so the copies of several posts agree.

**Tried, and wrong guesses.** The old rule let only the author make the copy. With a wrong clock, the author may hear the other post's correction
first, and so never see the clash. The first version also made a copy of a copy, when a third post brought the same clash after the copy had been
deleted.

**Test.** `nothing_that_was_set_at_a_post_is_dropped_by_an_edit_that_did_not_know_of_it`.

**Cost.** An operator has a copy to delete. A second clash replaces that post's first copy. A clash that only posts of 0.5.0 see still loses the edit.
