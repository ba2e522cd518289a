# A crowd meets its post

## The problem

In `staging`, 60 nodes wait four minutes at 50 kbit/s, and then their post comes. The promise allows the drain 90 s, and it took 105 s on every seed.
The post's radio was 87% busy throughout, so only fewer bytes could help. We traced each frame and record that crossed it.

Most of the waste was lateness feeding on itself. A run waits seconds for its next batch of credit. The post took that for a wrong clock and sent a hello.
The sender took it for silence and sent a query. Tasks that waited for a meeting were mirrored, over the radio that was about to deliver them.

## What changed

Each row adds to those above it. Figures are readings' p99 over the floor in `sim`, as the mean of seeds 1 to 5.

| | s |
| --- | --- |
| before | 102 |
| no hello for a run that only waited its turn; a device's notice leaves out the certificate of its handshake | 101 |
| a busy destination spaces each flow's notices, and holds its custody signals until the next | 101 |
| a hub first greets those that it has something for | 98 |
| a query about pieces that the asker brought waits for that notice too; no hello for a late task either | 94 |
| no summary to a hub while a slow gathering settles | 94 |
| no mirror for 10 s after a called destination has answered | 90 |
| batches of four frames, not three | 87 |
| a hub's urgent frames before its grants; no bulletin for a gathering that meets the post; pauses that follow the spare air | 87 |
| no query to a destination about readings that it has yet to answer for; pauses of up to 60 s, not 40 | 80 |
| as landed, leaving the radio room for the fourth frame | 82 |

Spacing the notices gained nothing alone: the signals and the answers to queries took their place. All three had to wait together. The pause is the time in
which the spare air would carry 1,000 bytes for each neighbour, so it is long only on a radio that is slow, crowded and full. It needed no new record or timer.
Its price is that a receipt can then be a minute late, and that more fresh readings are mirrored meanwhile, on other radios than the post's.

| five unused seeds, mean (worst) | before | after | target |
| --- | --- | --- | --- |
| readings that break the promise | 138 (163) | 0 | 0 |
| tasks, s | 32.6 (35.7) | 25.8 (26.8) | 15 |
| readings, s | 107 (110) | 84 (87) | 50 |
| bytes | 5.3 (5.5) | 5.0 (5.2) | 4 |

## What lost

The code is in `experiments/crowded-hub-grants.patch` and `experiments/crowded-hub-greetings.patch`.

- **Meeting the crowd sooner** was our first guess, and was worse: tasks took 30 s. The handshakes then go ahead of the tasks.
- **Meeting it later, and sending tasks through relays at once,** gave tasks 17 s and readings 83 s, but 6.6 bytes. It gave callers one turn in 32. A caller that hears only
  the post would wait minutes for that, so it needs the link to know who has another way. It is the likeliest way to the tasks' target.
- Several grants in a row to one sender, batches of five to eight, and a larger allowance gained nothing over batches of four.

## What bounds it

The 480 readings that wait, and the 100 that are written in 50 s, take 42 s of the post's radio in full frames. Tasks take 5 s, beacons 2 s, and meeting everybody 8 s.
So 50 s needs a drain through a few relays with almost no other overhead.
