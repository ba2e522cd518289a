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

**Still open.** On ten roads of four hops, 8 of 140 tasks were late before the limits, 28 with them, and 18 now. The case `file-holds-up-a-road` shows it.
