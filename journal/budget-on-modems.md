# One budget for each modem

## The problem

Under 0.5.0, about one in seven of the meshes that `light.py` draws collapsed, and one in ten of those of `carried.py`, though their traffic needs a tenth of the channel.
Each cause was a way in which trouble made more talk, or failed to make less. Below, `l147` is seed 147 of the first generator, and `c61` seed 61 of the second.

## What was chosen

Every datagram is charged to one account in `modem/budget.rs`. The radio's share shrinks with its rivals, who count as its tries fail, or at once if only a neighbour hears them.
Talk waits for the account, and what is on the way of messages does not. The node's own purses follow it through `Air`.

It replaced a separate account for what sensors say under a post on a hill. **It did not replace the other rules, as we had hoped.** Each row leaves one part out of a build
that had all the rest. The 14 meshes were chosen for being hard, and some were tuned on. One run of a mesh can differ from the next by a third in bytes.

| left out | collapse | never arrive | kB, geometric mean | where it shows |
| --- | --- | --- | --- | --- |
| nothing | 1 | 0 | 799 | |
| the budget | 4 | 1,956 | 1,118 | `c61`, `c1130`, `c3055` |
| a back-off that grows with the crowd | 3 | 87 | 1,186 | `l36`, `l147` |
| no tables of sensors until a carrier comes | 1 | 17 | 1,026 | `l150`, `l36` |
| the node's waits stretch on a full channel | 2 | 196 | 970 | `l94`, `l6035` |
| a sensor that is heard late in a crowd has not moved | 1 | 1 | 884 | `c87`, `l150` |
| a carrier's crowd is remembered | 3 | 51 | 862 | `c61`, `c1130` |
| a carrier's old news is no way to a post | 2 | 16 | 835 | `c3055` |
| calls to a hub are spread by the caller's own crowd | 2 | 28 | 828 | `c3055` |
| the node's purses follow the budget | 1 | 0 | 866 | |
| failed tries count as load, and stop further calls | 1 | 0 | 821 | `l6035` |
| beacons wait for the budget | 1 | 0 | 782 | nowhere |
| a random wait before the first try in a slow crowd | 1 | 0 | 835 | `l9`: 31% arrive in 30 s, against 73% |
| a back-off runs only in quiet | 0 | 0 | 786 | 6 of 18 other LoRa camps saturate a radio, against 2 |
| no tables among 32 or more | 1 | 0 | 752 | `c127`, not among the 14: 42 never arrive, against none |

Reveilles wait for the budget too. On six crowds that sleep, that halved the bytes and ended the one collapse. With it, giving them a sixteenth of the air in place of a quarter still saves a tenth.

A sensor that is still calling a crowded hub used to send through a neighbour that had joined, and so drowned the calls. Making that talk took 12 hard meshes from three collapses to one.

## On seeds that were not tuned on

| seeds from 30,001 | kept | late | a saturated radio | collapse | cut off after 120 s of processor time | never arrive |
| --- | --- | --- | --- | --- | --- | --- |
| 200 of `light.py` and 150 of `carried.py` | 266 | 76 | 1 | 5 | 2 | 1 |

The verdicts follow the generators' rule, with the simulator's own checker for the other promises. All eight that went wrong are of `light.py`. On 350 other seeds, 0.5.0 had 40 collapses, and 58,415 messages never arrived.

The collapses are `l30101` (a large bowl), `l30125` and `l30185` (faint links and sleep), `l30168` (faint links) and `l30195` (71 sensors at 1%, whose post restarts).
Under 0.5.0 the first three miss 1,416 messages, but `l30168` is only late.

## What it costs

These compare 0.5.0 with a build from just before the last two small changes, on unused seeds. That build also had other fixes of 0.6.0.

| workload | tasks' p99, s | readings' p99, s | late readings | MB |
| --- | --- | --- | --- | --- |
| `lora-valley`, mean of six | 5.1 to 4.4 | 11.4 to 11.9 | 16.5 to 16.8 | 0.96 to 0.95 |
| `quiet-night`, two | 15.3 to 14.4 | 9.6 to 9.4 | none | 11.8 to 11.7 |
| `order`, two | 14.2 to 15.9 | 5.5 to 5.2 | none | 8.2 to 8.2 |
| `frugal-storm`, two | 13.3 to 13.0 | 670 to 680 | 73,900 to 75,300 | 62.9 to 62.8 |
| `frugal-day`, one | the same | the same | 1,506 to 900 | 64.8 to 56.1 |

**Second copies are later in slow bowls whose sensors speak together.** In three such meshes, 34 to 46% of readings took over 32 s to reach another disk, and now 42 to 59% do.
Turning the budget off undoes that. In three other crowds the share fell, from up to 14% to under 1%. Letting an only copy's calls pass the budget won back about a third of the loss.
Letting its beacons pass won nothing. The rest is not traced. To measure it, take each reading's first `stored` in the trace of `embermesh_node::relay`.

## What failed

[budget-switches-and-faint-links.patch](../experiments/budget-switches-and-faint-links.patch) has these, and a switch for most rows above.

- **Making messages wait for the budget too,** at a higher debt than talk. 220 messages of seven meshes never arrived, against none. Equal shares starve the relays.
- **Calling every frame to another depth a message's.** `l6035` collapsed with 171 missing.
- **A budget three times as tight.** Long roads got worse, probably because their routes mend more slowly.
- **Better prices for faint links:** learning from invited frames that fail, learning faster at first, prices of 8 and 16 times, and remembering a price between meetings. None gained anything on 11 fading meshes.
- **Ending every unpolled wait when the peer next asks.** An overloaded valley fell to a third of its peak. Only a wait for the peer's airtime ends so now.

## What is left

| case | what is known |
| --- | --- |
| `l135`, `l188`, `l6035`, `l61`: faint links, with an order or readings in step | All arrives, some after 30 minutes. Routes take links that lose 80 to 97% of full frames. Short frames cross them, so they look cheap until a backlog comes, which then stays in their lanes. The next thing to try is to judge a link before using it, by whether the long frames that a neighbour is invited to send are overheard. |
| `l20121`, `l20154`, `l56`: over 100 sensors that hear only their post | Joining takes 5 to 20 minutes. About one call in 15 is answered. The post could give turns to callers, as it does to backlogs. |
| `l391`, `l9`, `l20018`, `l20021`: a saturated radio on LoRa | When everything collides, nobody hears a load or a crowd, so nothing slows down. In the one that was traced, it passed within two minutes. |
| a mast of 36 sleepers at 1% | 2 of 221 had not arrived at the end, against 13. It was the only collapse in 109 meshes that add sleep, an order, uneven loss or a restart to a carrier, or put a valley behind a bowl. It is not traced, and has no test. |
| the checker | The search has no large mesh on modems, no check for a stall on idle air, and none that every message gets its second disk in time. `tests/bugs/test_meshes.py` plays eleven meshes. |
| a captor | It can claim a crowd of 960, and so slow its neighbours' talk and repeats. That was not played. |

Overloads on IP radios, sleepers' files and the misses of the 30 s were not worked on.

## A second tester's trials

A model that had not written these changes tried them.

| trial | result |
| --- | --- |
| 24 starts of a real sensor at 1%, on a mock KISS modem, with a backlog | Restarts, wipes, a restored disk that had run, and `enrol --replace` each used about 3.5 s of air, with one gift. Putting back a folder that had never run used 65 s in three minutes, where an hour allows 36. The manual names that exception. |
| the first 270 s of `l147`, on 70 real processes | All 350 messages arrived, and every promise held. |
| 108 simulated meshes with a wiped sensor, files, traffic between sensors, rolling restarts, a long absence of the post, or sleep and an absence | None collapsed and 3 saturated a radio. Under 0.5.0, 11 collapsed and 5 more broke a promise. One of 42 further meshes collapsed, a camp at 1% after a long absence. |
| `l30168` at eight other timings | None collapsed, against one under 0.5.0. So its collapse does not show a regression. |
| a bowl of 36 with faint links at 3 kbit/s, whose post is away for half an hour | At one timing of nine, three readings came 42 minutes after the post was back. That is not traced. At every timing more came within five minutes than under 0.5.0. |
