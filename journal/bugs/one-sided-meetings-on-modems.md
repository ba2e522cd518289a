# A meeting on a modem that only one end has given up

In seed 5,000,101,191, two posts at 3 kbit/s were in earshot for 430 s and never met, so a task got no final report.

**Cause.** Post 2 gave the meeting up during an outage. Post 1 had nothing to send, and kept it. When the link returned, post 2's beacons put off post 1's probe, and post 1 did not answer them.
Post 2 calls only a peer that it has heard lately, and post 1's next beacon was up to 720 s away.

**Fix.** A beacon spends one byte on a peer whose meeting has ended, and that peer probes. That mended the shrunk case. In the whole seed both ends gave up and neither beaconed, so giving up now counts as news.
The case failed at 9 of 100 timings, and now at none.

**What failed.** experiments/probe-an-overdue-peer.patch probes a peer whose beacon comes well after it was promised. Of 3,000 seeds, 15 failed with it and 16 without.

## Two meetings at once

In seed 5,000,020,270, two drones met on an IP radio while a handshake stood on their modems. Its first frame then began a second meeting. When that one ended, the node forgot the neighbour,
though the IP meeting went on for ever. A handshake now lapses when its peer is met on a better radio.
