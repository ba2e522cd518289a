# A backlog that awaited an announcement was sent again every minute

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** A new sensor had 18 kB of readings on a metered radio. In the ten minutes until its announcement it spent 162 kB of an allowance of 200 kB, and the readings were then barred for a day.

**Cause.** A refused piece went again after 30 or 60 s, for as long as it was refused.

**Fix.** Beside its post, such a sensor is [no longer refused](unannounced-node-has-no-second-copy-beside-its-post.md). Elsewhere, one piece goes for all the readings or file pieces that a neighbour has refused twice (`relay/unproven.rs`). The rest follow at a decree, when the destination takes the probe, at its receipt, or 75 s after the last refusal.

**Rejected.** Longer and longer pauses. No relay hears that a post has been given new credentials, so its messages would be late.

**Wrong guesses.** The first version still sent everything in a line of three relays. Each relay held back the probe of the node before it, which then heard no refusal. The state also ended with an idle exchange. And a probe that changed at each refusal went through the whole backlog, one piece after another.

**Test.** `one_piece_is_sent_for_a_backlog_that_awaits_a_key_and_the_rest_follow_it`. The tester's script now spends 25 kB beside the post, and 113 kB with a relay between them.

**Cost.** Where only some of the refused pieces have become good, they wait until the probe's turn reaches one of them.

**Still open.** The probe goes twice a minute, and so do all refused alerts and tasks. That spends a small allowance in hours. `a_source_that_awaits_its_announcement_falls_quiet` is expected to fail.
