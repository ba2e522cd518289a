# Refusing readings from the start of an overload

## The problem

A source [refused readings](bugs/backlog-stays-on-one-disk.md) only once one had waited 20 s. What it took in those 20 s could need minutes of air, so "accepted" did not mean "on two disks in 30 s" (K12, seed 863013487).
A refused reading burns with its sensor just the same, so refusing saves no data by itself: it tells the application the truth. So the rule should refuse only what the node knows will be late.

## The rule

1. **A window.** What waits beside a neighbour, for all destinations together, may need at most 20 s of the best radio with no loss.
2. **A forecast.** Once the oldest has waited 4 s, or ten round trips, the source meters if the rest would not be gone by its 20th second at the rate at which they have been leaving.
3. **Oldest first.** While it meters, new readings are not fresh.
4. **Metering outlasts a quiet radio.** It goes on while readings are leaving.

The longest that any reading was on one disk, in seconds, over 120 s of overload on one shared channel:

| channel, sources, load | 1 and 2 | with 3 | with 4, once metered | as kept |
| --- | --- | --- | --- | --- |
| 3 kbit/s, 1, twice | 50 | 44 | 44 | 44 |
| 10 kbit/s, 1, twice | 30 | 16 | 16 | 16 |
| 10 kbit/s, 3, twice | 39 | 34 | 34 | 42 |
| 50 kbit/s, 1, twice | 29 | 15 | 15 | 15 |
| 50 kbit/s, 1, five times | 30 | 25 | 25 | 25 |
| 50 kbit/s, 5, twice | 30 | 66 | 16 | 16 |
| 50 kbit/s, 5, five times | 54 | 56 | 56 | 56 |
| 250 kbit/s, 30, twice | 49 | 51 | 51 | 29 |
| 250 kbit/s, 30, five times | 106 | 106 | 106 | 66 |
| 1 Mbit/s, 1, twice | 17 | 16 | 16 | 16 |

At 30% of each channel's rate nothing was refused. The last two columns let twice as much wait while the radio looked idle. Over 60 timings of 400 s with five sources, that gave a median of 20 s
and six of 30 s or more, the worst 43 s. The usual allowance gives 16 s, two and 34 s, so the rule has only that.

## What failed, and wrong guesses

- **The link's price as the window.** An untried link is priced at eight times its cost, so a batch that the air could carry was refused. The window uses the radio's clean cost.
- **Dividing the window among contenders, and counting an older backlog against it,** refuse on a guess. I left both out.
- **Rule 3 seemed to make five sensors worse.** The cause was older. One of five is on air a fifth of the time, so its radio looked idle, and it took its application's whole queue. On 0.4.0 that depended on the timing. Rule 4 mends it.
- **Mirroring at once what a relay holds back** moved none of the first 80 of 100 timings by more than 2 s, and still left late ones.
- **Forecasting after 4 s on any link** refused for 32 s on idle air, behind 30% loss and a delay of 1 s (case 15892). Hence the ten round trips. Without full air, a forecast starts metering only where they take under 4 s.
- **The forecast refused on idle air** for over 30 s where a link was slow for another reason: 60% loss at 100 Mbit/s (seed 620018284), and late frames on a radio of 1 Mbit/s that took over from a full one (140011216). Their shrunk cases failed at 45 and 69 timings
  of 300, and on 0.4.0 at 14 and none. Nothing is now refused for what needs under half a second of the node's share of its radio. Below 65 kbit/s that is less than the 4 KiB, so nothing changes there.
  Doing so only with no contenders left 32 failures of the first case, because the governor takes its late frames for a queue. See `a_source_on_idle_air_keeps_no_reading_waiting`.
  They now fail at 9 and none. In the two of those nine that were read, [the radio was gauged](../docs/internals/link.md#limits) at a thousandth of its rate.
- **A window of 10 s** (`experiments/half-window-for-readings.patch`). I guessed that it would cover 30% loss, since such a link carries about a third of its rate. Over 300 fresh timings, the shrunk case of seed 873008952 failed 22 times
  in place of 228, but that of 860000279 failed 29 times in place of 25: there the neighbour restarts, and the source accepts the rest while it is alone. It also refused batches that the air could carry, which two tests forbid.
  No more readings reached a second disk, so it is not kept. What would save readings is a link that stays busy under loss: it moves 2.3 a second where the air allows about 4.

## Lost frames are paid for twice

We blamed the sender's wait for credit, and in seed 873008952 a radio that is set to twenty times its rate. Both guesses were wrong. With the true rate that case fails 83 of 100 timings, against 74, and with no late frames it fails none.

The receiver's airtime is the limit. It seems idle while a lost frame is on air, and a slow radio can save only 120 ms of idle time. When the next frame shows the gap, it is charged for the lost ones from that moment on.
A patch, which has [since been applied in a narrower form](bugs/second-copy-late-on-a-full-channel.md), sets the charge against the time that was just forfeited. These are the failures in 100 timings of each shrunk case:

| change | 860000279 | 873008952 |
| --- | --- | --- |
| none | 9 | 74 |
| two, three or five batches of cover under loss | 8, 7, 8 | 65, 62, 65 |
| lost frames are backdated | 4 | 25 |
| **that, with two batches of cover** | 0 | 21 |
| that, with three | 0 | 15 |
| lost frames are free, with three batches and a quicker estimate of loss, which would let a crowd saturate its hub | 0 | 2 |

On 300 other timings the patch lowers the failures from 25 to 4, and from 228 to 51. The whole of seed 860000279 still fails.
**It is not applied,** since three tests fail with it. A hub among 200 strangers is busy for 90.7% of a window, and that is the same if only radios that hear eight or fewer use the patch.
`a_source_on_idle_air_keeps_no_reading_waiting` fails at one timing, and `that_takes_no_more_than_thirty_seconds_and_the_time_to_send_it` no longer shows its limit.
Backdating only credited frames, and only on slow radios, was meant to spare the hub. It failed the same three tests, and two more at one timing each.

## What is left

- Several sources that burst at once on one channel each see it idle, and cannot know of the others until they have tried.
- On a full channel a link can be taken for poor, and a source's share then falls to a third. What it had accepted can be a few seconds late. `nor_at_any_timing_when_five_sources_share_the_channel` is expected to fail.
- A batch that fits the window can still be late over a lossy link. In seed 860000279, 100 readings cross 20 kbit/s with 30% loss, and 11 go with their source after 55 s. 0.4.0 fails it too. The batch comes 6 s into the meeting, when the link is still priced as clean, so the source cannot know better.
  The post's disk then fails a sync, and the first 14 s are lost to its restart. After that the radio is 60% busy, not 88%, because the sender waits for credit, and it moves 2.3 readings a second. A full radio would need about 28 s, which after the restart is late too. It was the only loss in 4,000 further seeds.
- 4 KiB may always wait, and at 3 kbit/s that takes 25 s alone. A smaller floor would refuse a sensor's usual readings during another's storm.
- What was accepted while alone takes the time that it takes, and so do readings that queue behind it.

## Cost

These were measured with twice the allowance on an idle-looking radio, against 0.4.0, on seed 1 of each reference workload. As kept, valley, the three heal storms, chaos and camp again refuse none.

| workloads | messages refused, before and after |
| --- | --- |
| valley, heal-storm, heal-narrow, real-storm, flap, chaos, camp, staging, fringe, overrated, echo, satellite, quiet-night, slow-day, frugal-day | none and none |
| copy-pressure | 52 and 57, none of them for want of air |
| lora-valley | 975 and 1,006, all behind a reading that had waited 20 s, as before |
| frugal-storm | 207 and 222. The window refused nothing. One refused try in twelve came before the oldest had waited 20 s |

The p99 waits of the three heal storms on fast radios are unchanged. On a link of 100 Mbit/s, 300,000 readings that are offered at once are accepted in the same 1.41 s of virtual time, with no refusal.
That takes 3.5 to 4.7 s of processor, and took 4.2 to 5.4 s, on a busy machine.

Seed 860002503 first failed after these changes, but only by its timing: its shrunk case fails at 10 timings of 300 on 0.4.0, and now at 3. At 60% loss a hello comes 26 s late, so the question about an expired file
may be that much older, and older than its destination's lost disk. The answer is a needless `in_doubt`, and the source does not ask again.

Of 12,000 seeds with full stores none lost a message. In four a source with room refused for over 30 s. One of those that were read had 60% loss, and the other a full link that held up the answers.

## Tests that changed

| test | change | why |
| --- | --- | --- |
| `a_source_with_no_route_takes_all_again_once_a_burst_has_gone` | The burst of 400 is offered until it is accepted. | It needs 24 s of the radio, so its end is refused at first. |
| `a_source_that_floods_a_looped_mesh_leaves_the_others_their_share` | The flood is accepted before the links come up. At least 3,000 must be left when the test begins. | Beside a neighbour the flood is refused. |
| `no_reading_is_late_for_its_second_disk_at_any_moment_of_an_overload`, which is new | Its case of five sources is now a test of its own, with the same limit and more timings, and is expected to fail. | One timing in twelve took 33 s after a change elsewhere. |
| `flood` in `fairness.rs` | The source takes its 2,000 messages while alone, and the test demands that it takes them all. Limits are unchanged. | Beside its relay it took only about 110 readings. Two tests failed because no store filled, and two more passed with no flood. |
| the checker's `waited_for_air`, and its test | See [loosened tests](loosened-tests.md#refusals-for-want-of-air). | It is stricter. |
