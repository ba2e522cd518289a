# A meeting on a modem that only one end has given up

This bug is open. In seed 5,000,101,191, two posts at 3 kbit/s are in earshot for 430 s and never meet, so a task gets no final report.

Post 2 gives the meeting up during an outage. Post 1 has nothing to send, and keeps it. When the link returns, post 2's beacons put off post 1's probe, and post 1 does not answer them, since it takes the two to be met.
Post 2 calls only a peer that it has heard lately, and post 1's next beacon is up to 1,000 frames away, which is 720 s.

experiments/probe-an-overdue-peer.patch probes a peer whose beacon comes well after it was promised. That mends the shrunk case, but not the whole seed. Of 3,000 seeds from 5,000,100,000, 15 failed with it and 16 without.
Its cost on a busy channel was not measured, so it was left out. A beacon that names the meetings that its sender has given up would need no guess.
