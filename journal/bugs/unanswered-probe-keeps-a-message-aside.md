# A large message that was set aside never went again

**Found** by the test of random full stores, once outlines had shifted its timing. Two readings stayed at their source beside an empty destination.

**Cause.** A message that finds no room is set aside, and one piece is offered as a probe. The destination already had that piece in its escape buffer, for which it signals nothing. So the probe stayed open, and the rest was never offered.

**Fix.** An open probe keeps its message aside only for 10 s after the last refusal.

**Test.** Seed 3 of `any_full_store_drains_and_takes_messages_again`, in `crates/lab/tests/promises/full_stores/histories.rs`.

**Cost.** A message may be offered whole once more.
