# A cap lowered below what a node held stopped it

**Found by** the tester of custody and stores, a model.

**How it showed.** With 1,000 readings held and the cap lowered to 256 kB, a post refused every read, and a source could take no receipt.

**Cause.** Over its cap a store had no room for any note, and each step that frees room writes one first.

**Fix.** A store that opens over its cap takes no messages, but runs its log as if the cap were one and a half times its records. It lowers that after each commit, until it is the real cap.

**Test.** `a_post_over_a_lowered_cap_delivers_all_that_it_holds_and_shrinks` and `a_source_over_a_lowered_cap_takes_its_receipts_and_shrinks` and `a_source_over_a_lowered_cap_still_asks_how_its_messages_ended` in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** The files stay above the new cap until the store has drained to 94% of its capacity.

**What failed.** The first design only added a margin for notes. On paper that left a large log with the garbage allowance of a small cap, so that it would compact without end.
