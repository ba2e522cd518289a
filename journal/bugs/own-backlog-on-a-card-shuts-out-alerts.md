# A sensor that had filled its card with readings refused alerts

**Found by** the tester of the fixes to stores, a model.

**How it showed.** With the default cap on a 16 MB card, a backlog for an absent post made an alert for a post in reach get `disk_full`.

**Cause.** Each level's margin on the disk was cut to 32 KiB. With a cap above about 1.4 MB, all levels stopped at the same byte.

**Fix.** The margins are shares of what the store holds, counted as between 1 and 64 MiB: 7% for readings, 4.5% for alerts and tasks, and 3% for what frees room.

**Test.** `readings_that_fill_a_card_leave_room_for_alerts` in `crates/lab/tests/promises/full_stores/draining.rs`.

**Cost.** A card that fills before the cap holds about 7% fewer readings, and 4.5 MiB fewer at most.

**What failed.** Fixed margins of 70, 45 and 30 KiB failed the test on a 2 MB card. The likely reason is that the reserve grows in larger steps.
