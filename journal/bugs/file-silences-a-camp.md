# A file silences the rest of a camp on LoRa

**Found by** the tester of the links' fixes, a model. [The limit on saturation](slow-modems-saturate.md) bred it, and no release has it.
`light.py` draws no files, so that fix had never met one.

**Showed as** alerts that took up to 77 s on real processes, while a truck sent 100 kB among twelve sensors.

**Cause.** Each radio drew its headroom by lot, and drew again only when it sent. The file's sender kept the air just under its own
limit, so a radio that had drawn more headroom stayed silent for minutes. Urgent frames had no advantage.

**Fix.** Urgent frames leave the least headroom. A radio that has had no answer in 10 to 20 s of busy air takes a turn all the same.

**Test.** The case `file-fills-a-camps-air`. Of 20 timings, 3 failed before the limit, 18 with it, and none now.

**What was tried,** on 15 simulated camps with a file. All were tuned on.

| | late tasks, of 190 | late readings, of 1,520 | longest wait, s |
| --- | --- | --- | --- |
| before the limits | 0 | 6 | 39 |
| with them | 20 | 47 | 298 |
| no pause after an unanswered datagram | 26 | 74 | 401 |
| no limit on airtime | 2 | 12 | 58 |
| least headroom for urgent frames | 1 | 42 | 124 |
| **that, and a turn after 10 to 20 s** | 0 | 10 | 46 |

**Cost.** We measured none. The four meshes that the limit was made for saturate at 1 timing of 20, against 3 before this fix, 5 with no
limit on airtime, and 17 with neither limit. A burst of over 10 s is now held back less.

**On unused seeds,** 20 camps had no late task before the limits, 21 of 210 with them, and none now.

**On a road.** On ten roads of four hops, 8 of 140 tasks were late before the limits, 28 with them, and 18 now. The case `file-holds-up-a-road` shows it.

The cause there was the other limit. Next to a file's hidden frames most tries fail, and a sensor paid for each with a pause of several seconds, at every hop.
That limit is for crowds, so it no longer holds where the sensor has a meeting and no duty cycle, and nobody near hears more than eight.

| the case at 30 timings | late tasks, of 450 | timings that fail |
| --- | --- | --- |
| both limits | 130 | 30 |
| neither, as before them | 26 | 18 |
| no limit on airtime | 119 | 28 |
| among a few, no pause before urgent frames | 28 | 19 |
| **among a few, no pause** | 15 | 13 |
| among a few, neither limit | 21 | 16 |

The four meshes that the limits were made for saturate at 1 timing of 16, before and after. On 40 unused roads and slopes of `light.py` from 540001, at 20 kbit/s or less, one saturates before and after.
Of their messages, 94.2% arrive in 30 s before and 93.8% after, for 1% more bytes.

Those figures are of a first form, which held under a duty cycle too. On seed 77001 of `lora-valley` it took the readings' p99 from 17.6 to 11.0 s, for 8% more bytes.
But the valley of `lora.rs` then drained in a mean of 1,546 s after its post's return, against 1,429 s at 16 timings, and two of its tests failed. So radios with a duty cycle keep the pause.

A burnt source's backlog on LoRa now gets its second disk in its bare airtime too, so that expected failure in `custody/next_hop.rs` is a plain test.

`test_a_file_on_a_lora_road_makes_few_tasks_late` is the test. **A task is still late in 13 timings of 30,** so the case stays listed.

**Cost of that.** A few slow modems may saturate a little more often. The open seed 10500100424 does so at 3 timings of 24, its own among them, against 1 before, though it fails at 18 in all against 23. The later build had other changes too.
That seed may now show this symptom, which is a looser check. We kept the fix, because the road was late at every timing without it.
