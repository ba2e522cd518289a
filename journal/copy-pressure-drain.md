# Why copy pressure drained slowly

`scenarios/copy-pressure.toml` has [since been partly mended](bugs/copy-pressure-does-not-drain.md). These figures are from its first 540 s, on seed 1, with each piece traced. Runs differ by about 1,500 late readings by chance.

**It is several copies that race, and not one that wanders.** After the post is back, 254,000 pieces were forwarded for 7,800 delivered. Few arrived where they already were, and only a tenth went after their delivery.
One reading went 30 times, from a dozen holders. Each holder that is asked to hold its queue takes a detour instead, and leaves custody with a node that then does the same.
Pieces pile up one hop from the post, whose radio is silenced by them for two thirds of the time.

| change | MB | readings late | tasks late |
| --- | --- | --- | --- |
| none, two builds | 196, 193 | 13,655 and 14,203 | 12, 9 |
| no detours at all | 164 | 9,722 | 3 |
| and queries wait 10 to 20 s | 161 | 9,692 | 14 |
| no detours where the pace has been cut | 181 | 11,482 | 11 |
| and queues of 16 kB there | 167 | 11,646 | 15 |
| and queries wait 10 to 25 s | 168 | 9,705 | 4 |

None keeps the promise, or the tasks' 30 s, and detours are what drains a backlog over several trunks. So none was kept. The switches are in `experiments/no-detours.patch`.

**What the channel could carry.** About 17,000 readings are due 90 s after the post is back, or 190 a second. A reading takes 1.75 ms of a frame that is full. The post's range covers a fifth of the ground,
so most readings need a last hop and one before it, and both silence the post. If those never overlap, that is 3.2 ms for a mean reading, and 60% of the post's channel. Acknowledgements, notices, and the
hops further out that reach a node in its range come on top. So this is not shown to be impossible, but it needs nearly every reading to travel once, where it now travels many times.
The cure that we would try next is for the post to call for pieces, with nothing old moving unasked.
