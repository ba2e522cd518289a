# Second copies, once rounds were the default

This goes on from [rounds against the old cases](rounds-against-old-cases.md). Each cause was found by tracing one case, and each row gives the timings of that case that fail.

| cause | the principle | case | before | after |
| --- | --- | --- | --- | --- |
| A source took its neighbour for gone only once its oldest reading was 12 s old. Readings with a lifetime of 5 s never were. | Silence counts from when something began to wait. This replaced two conditions. | 5000000420 | 16 of 20 | 0 of 20 |
| Two sensors each knocked at a post that had gone, and a joiner sends no beacons. | Only a join that may succeed holds a beacon back. | 5040000251 | 7 of 20 | 3 of 20 |
| At 10%, a sensor sought a neighbour only with 25 s of savings. | Poverty is a sum of airtime, not a share of the cap. | the same | 3 of 40 | 0 of 40 |
| A parent took its own child's late frames for another cell's. It kept out of their holds, and shrank the child's turns. | What is stale says nothing of the channel. | 5020000797 | 9 of 20 | 9 of 40 |
| A child obeyed any call that was over seven behind the last, and so sent over its parent's calls. | The same. | the same | 20 of 60 | 0 of 80 |
| A parent rested for up to 6 s after each missed poll of 0.1 s, on an idle channel, and so made few tries before it gave up. | A first copy gets the air first. | 5000102142 | 5 of 300 | 0 of 300 |
| Talk may always take 0.2% of the time, which is a quarter of what 1% earns. Lookups took that, and their acknowledgements as much again from each relay. | A floor must not pass the ceiling that it was meant to sit under. | 5000002579, 5030001424 | 4 and 18 of 20 | 0 and 0 |
| A source with no savings sent its tasks in half frames, as it earned them. Contention passes this seed. | A task is of use only when it is whole. | 5060001885 | 10 of 10 | 3 of 20 |
| A sensor that was about to get its first route took that post for another, and joined sideways. | | first readings of a valley | 16 of 120 lost | 6 |

## A slow flow's next hop as its second disk

A source that reads every ten minutes trusts its next hop for up to 640 s, and makes no mirror meanwhile. **One fire loses nothing in that time,** since the hop signals custody only
after its sync, and the source keeps the reading until its receipt. We burnt either node from 0 to 600 s after the signal, with the hop cut off from the post.

**Two fires did.** Nothing probed such a hop, so a source that burnt 150 s after it took the reading along. The guarantee allows that only within about two minutes, and 0.6.0 trusted a hop for 100 s.
The source now probes the hop after 50 s of silence, as it does a mirror. Its siblings hear the answer, so a cell pays for one probe. In `sector.toml` with a reading every ten minutes, the bytes on air
stayed at 10.90 MB, but most of its sensors hear a mast. The cost in a deep tree of relays was not measured.

## A burnt source's backlog

A relay must copy 301 readings within 310 s of the fire. Rounds take 0.94 s for each, where contention took 0.79, and the test had no slack. The figures are for twelve moments of the fire.

| changes | seconds until the last is copied |
| --- | --- |
| none, at the test's own moment | about 355 |
| orphans are adopted at the parting and not at the next chores, and a partner with a backlog is probed sooner | 324 to 353 |
| and a full post is offered the same pieces every 15 s, not every 4 s | 308 to 338 |
| and a tail fills its round, which is six calls on LoRa in place of five | 295 to 320 |
| the second row, and a parent's back-off stops at 8 frames on a calm channel | 306 to 333 |
| all of them, and a shorter gap for rivals that have not been heard | 279 to 305 |

All but the last were kept. The shorter gap kept a hidden post from meeting a relay that was receiving a backlog, at 1 seed of 20. **So the copy starts sooner, but it is still slower than under contention,**
at about 0.89 s a reading. Most of the difference is the gap after every third burst, which is the only chance that a hidden node has.

## What failed, and wrong guesses

- **Taking the data of a frame that a later one has overtaken.** A third of 5020000797's frames are thrown away for that, so it looked like the cause. It gained nothing, with the
  stale calls (30 of 80) or without them (1 of 60 against 0). [The patch](../experiments/overtaken-frames.patch) has it.
- **Dropping every call that is behind the last for 3 s.** One replayed call then shut out the true ones, and a test of replays failed. A call that counts on from a dropped one is now believed.
- **Nine tries for a carrier whose link is lossy, or that has outlasted two failures.** 5000102142 still failed at 2 or 3 timings of 200, since its runs of bad luck were longer than that.
- **A shorter lull before a beacon among few nodes, and no lull for knocks that nobody answers.** Each moved the late seeds below by 2 of 400 at most.
- We blamed the valley's lost first readings on sensors that join as soon as the channel is calm. Turning that off changed nothing.

## No one principle closes the rest

We had hoped that "accept only what can be copied in time, and give a first copy the air first" would. The seeds from 12,100,600,000 demand a second copy of every message, and these of 1,500 have a late one:

| | no duty cycle | 10% | 1% |
| --- | --- | --- | --- |
| before | 90 | 150 | 126 |
| with the changes for late frames, silent joins and seeking | 87 | 145 | 126 |

On 400 others, contention had 72 and rounds 67. So **the mends above close their own cases, and leave the rate where it was.** Of the six with no duty cycle that we shrank, five had tasks or alerts, which
are never refused for air, or a source with nobody in reach. Those that we traced were slow to meet among hidden nodes. No rule of admission helps there. Where a source does refuse what its duty cycle cannot copy, the checker reports it as kept waiting: that is 10 of the 13 such seeds that we looked at, among 3,000 unused ones.

| still lost | timings of 10 | why |
| --- | --- | --- |
| 5040002871 | 10 | At 3 kbit/s and 1%, a task needs 0.93 s, and a meeting and the task before it have left 0.53. Crossed joins, summaries and a late acknowledgement took about 0.9 s of the first start's airtime. |
| 11000702264 | 7 | The better radio is an IP radio at 1%, whose post has just lost power. It spends what it earns on beacons and repeated handshakes, and the meeting ends for want of acknowledgements. |
| 5060007957 | 8 | Contention loses it at 3. The only neighbour spends a contact of 37 s on joins to two nodes that the source cannot hear. Skipping the lull before the source's first beacon changed nothing. |
| 5700002110 | 10 | At 3 kbit/s and 1%, and under contention too. It was not traced. |
