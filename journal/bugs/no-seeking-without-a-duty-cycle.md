# An only copy seeks a neighbour only under a duty cycle

**Found by** the fault search, in seed 12100000330.

**How it showed.** Two nodes at 3 kbit/s came into earshot, and did not hear each other for 37 s, while one had an only copy.

**Cause.** It sought from the time when its savings were plentiful, and a radio with no limit had no such time.

**Fix.** Such a radio seeks at once, unless one of its peers is met on another radio. Without that exception, a reading was late in `a_faint_radio_makes_nothing_late_beside_a_sound_one`.

**Tests.** Cases 12100000330 and 12100000046 of `promises/found.rs` failed at 20 and 2 timings of 20, and now at none.

**Cost.** A lone node that holds messages beacons every 9 s, in place of every 15 to 43 s. The search's count of late seeds did not move.

**What failed.** Seeking also while calls go unanswered did nothing for seed 12100000303, whose source has yet to send its first beacon.
