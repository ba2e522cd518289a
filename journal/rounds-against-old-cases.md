# Rounds against the cases that contention had met

Rounds can be the default only once they pass what the old engine passes. Every scripted mesh, the fixed ranges of the fault search, the meshes of
`tests/bugs/test_meshes.py` and the tests of real processes on modems were played with `EMBERMESH_ENGINE=rounds`. At 313f14ce, 20 scripted meshes and 8 of those meshes failed.
This file has the causes that belong to no one part of rounds. Each was found by tracing one case, and each row gives that case alone.

| cause | the principle that it broke | case | before | after |
| --- | --- | --- | --- | --- |
| A faint or deaf modem kept its meeting beside a sound radio. | The choice among radios needs each engine to say when it toils, and then to stay away. | three tests in `radios.rs` | all fail | all pass, and so does the open bug of a faint modem beside a satellite, on 256 seeds |
| Two calls crossed. Each answer then acknowledged the frame before, whose flight had just been given up, so no byte was ever freed. | An acknowledgement is true however late it is. | `a_faint_radio_makes_nothing_late_beside_a_sound_one` | a meeting sends four frames for ever | it drains |
| An unsigned receipt ended at a source's mirror, and a copy beyond that came back every few minutes. | Whoever hands a message back may have had it from anybody. | seed 10500000007 | never drains | passes |
| A node at 1% spent all that it earned on knocks, and could never pay for the join that each began. | Begin nothing that you cannot finish. | case 5000400683 | never delivered, at 2 timings of 2 | delivered at 4 of 4, and one has not drained |
| Two hidden posts answered a beacon within the same four slots, three times running. | A hub cannot count its rivals. | case 12100000046 | a late second copy at 3 timings of 20 | none |
| A child of two parents, or a parent beside another cell, passed 90%. | Only a node knows all that it hears. | the fixed ranges | 10 seeds saturate a radio, with a count that allows for nothing unheard | none of those, once it allows for one lost frame |
| A source with the savings of a first start at 10%, which are 12 s, counted as too poor for a mirror. | Poverty is a sum of airtime, not a share of the cap. | case 5000020230 | a loss at 2 timings of 20 | none |
| A node asked a new neighbour for the route to that neighbour, and then lacked the airtime for its task. | Do not ask for what is on its way. | case 5271000394 | a loss at 2 timings of 20 | none |
| A parent that had given up a child invited it again. The child went on with the old meeting, since the disowning came in a call of its own. | Evidence adds up across calls. | case 5000102142 | a loss at 2 timings of 20 | 1 |
| **Another network's packet parsed as a frame, and its hold kept the channel shut for good.** | What nobody can check must not be believed for ever. Contention had this rule, and both engines now share it. | seed 10950000135 | nothing crosses | passes |
| A child waited for its parent's announced wait, which grew as fast as time passed. | Every wait has a bound. | seed 10000000212 | a truck is silent for three hours | passes |
| Each pause on a quiet channel passed for the end of a jam, and began the count of a dead mirror's tries anew. | Forgive a silence once, and ask for a few more tries, not for all again. | case 1 | a loss at 11 timings of 20, and at 2 of 40 with the first half of the mend | none of 40 |
| A source that was saving up its airtime took its silent parent for gone, and so accepted every reading. | Silence says nothing unless one has spoken. | two tests in `custody/full_air.rs` | a reading is on one disk for 850 s | under 180 s |
| Lookups and beacons took all that a relay at 1% earned, and its join waited for hours. | What is cheap must not starve what is dear. A join that has waited five minutes spends the reserve. | seeds 5030001424 and 5030001332 | never drain at 6 timings of 6, and at 18 of 20 | at none of 8, and at 1 of 8 |
| Checkups took half of a relay's airtime, while its reading waited for 50 minutes. | The same. While a message that has a route is five minutes old, checkups wait and others' summaries are dropped. | case 5000400683 | does not drain at 5 timings of 12 | at 6 of 40 with the first, and none with both |
| A parent gave up a meeting before its hello had come. The child heard its beacons, awaited the hello, and said nothing for up to an hour. | Every wait has a bound. A child with no route probes once if no record has come. | seeds 5060000394 and 5060006133 | silent at 3 timings of 8 each | at none of 30 |
| A question about a doubt waited in a lane for longer than the task was newer than the loss, and each repeat waited for the airtime that the last had spent. | Ask again only once the path has rested. | seed 10000000404 | needless doubt at 12 timings of 24 | at 3 to 6, and contention at none of 10 |
| A hello took 28 s, so all that the neighbour passed on seemed that late for good, and the budget for news allowed no correction. Three more questions alone did not mend the first seed. | After five of a source's questions have seemed slow, greet the next hop afresh and let the source ask three more times. | seeds 5000000457, 5060002190, 5060003345, 10000000404 and 5040001846 | needless doubt at 9, 19, 8, 6 and 9 timings of 24 | at 0, 10, 0, 2 and 9 |

**One reading is no rate.** In seed 10000000042 a lossy meeting had spent the savings, and a single reading of 300 B passed for a flow that outruns 1%, so the next was refused for 59 s.
A lone reading now holds up the next only until what waits is 27 s old. **Cost:** that one more reading is accepted though its second copy may be late.
Of 2,500 seeds from 5060000000, 9 keep a source waiting where 12 did, and no other verdict changes. True bursts, such as 8000000008, are refused as before.

## What failed

- **Spending the reserve on a join after two minutes.** A meeting that had died of poverty began again so soon that the normal lane never had its turn.
- **Resting between questions did nothing for seed 5040001846,** which is in needless doubt at 11 timings of 24 with or without. Rounds pull a record before they can pay for it, and its wait in the
  lane is in nobody's count of its age. The receiver could bound that wait by the least delay that it has seen, but a suspended sender would then make a message seem older, and that can deliver one twice.
- **Holding checkups back on a relay that is short of airtime.** They take a quarter of node 2's airtime in case 5000400683. A checkup is replaced only every
  20 minutes, so a shorter hold saves nothing, and a longer one would show sound nodes as silent at the post. It was not landed.
- **Counting every failure toward toil.** On a full road of 3 kbit/s, collisions then moved meetings to a satellite that was deaf, 37 times in a run. Toil now counts only on a calm channel.
- **The first guess at the endless meeting** was that the two ends disagreed on a number, since the parent answered each frame and the child ignored it. The sizes of
  the turns showed otherwise: each was the one that the frame before had asked for.
- **Allowing for a second unheard frame while joins are heard.** It was meant for cold starts that saturate a radio with collisions (seed 13400000006, and `light.py` 391), and mended neither.
- **Asking for three more tries after a silence.** A peer that is given up after four had needed only two more, and at 1% each is dear. Seed 5000002579 then failed at its own timing, so it is two.
  That seed fails at five other timings of ten with or without these changes, so it is not really mended.

## What was left before the change of default

This is what failed on rounds at 7209d8d3. Most of these cases pass at most timings, so each change to rounds moved the list.

| where | what fails |
| --- | --- |
| scripted meshes, 4 of 1,218, beside three that are mended above | `found::summaries_leave_a_relay…`, `found::tasks_on_a_slow_modem…`, `custody::next_hop::a_burnt_sources_backlog…` and `lora::and_within_half_an_hour…`. |
| `test_meshes.py`, 6 | `light.py` 135 and 6035 collapse, 72348 saturates a radio, and 94, 20121 and `carried.py` 72239 take too many bytes. |
| the fixed ranges of the search, 5 seeds | 5000000329, 7000000376 and 13400000006 saturate a radio, 5000000420 keeps a source waiting, and 10000000404 ends in needless doubt. |
| real processes | `test_mixed_radios.py` has a modem meet release 0.5.0, and must then name contention. |
| worse than contention | Tasks among carriers wait a quarter longer. `frugal-storm` drains a fifth later, with four times the late tasks. One `order` of two takes 36 s against 21. |

On an unused seed, `capacity.py --jitter 5` holds for LoRa stars of 150, of 120 at 10% and of 15 at 1%, the LoRa camp of 150, and the quick stars of 900 and of 230 at 1%.
The LoRa grid of 80 collapses, with 42% of its readings in time.

## The change of default

The plan's last gate was that fresh seeds and real processes pass. If it failed, both engines were to ship, with the old one as the default. **It was not fully met, and rounds became the only engine all the same.**

| option | for | against |
| --- | --- | --- |
| Both, with contention as the default. | Nothing gets worse. | Nobody gets the capacity, or can use a leaf, without knowing to ask. A full channel goes on collapsing, and 4,700 lines stay. |
| Both, with rounds as the default. | There is a way back. | Every test and rule has two cases, and an operator cannot know which engine suits a valley. |
| **Rounds alone.** | A LoRa star serves 150 sensors against 24, one at 1% serves 15 against 3, and a drone's pass collects 3,800 readings. | The cases below are worse. On the same unused seeds, 141 of 19,800 fail and 5 lose a message, against 108 and 4 of 19,200 on contention. |

The default was changed first, the timing was frozen 70 minutes later, and only narrow fixes followed. That closed the list above, which two earlier attempts to mend first had not. The list moved far less than feared:
at the freeze, four scripted meshes of 1,244 failed, with one seed of the fixed ranges and one listed seed. The narrow fixes then moved one more seed.

**Worse than under contention, and unmended:**

- Seed 5060007957 loses a message at 8 timings of 10, against 3, and 5060001885 at 3 of 20, against none.
- Under a duty cycle, more messages stay in needless doubt.
- An order, a group's file and a quiet night are about a tenth slower, and a storm's tasks wait twice as long. See [tasks among carriers](tasks-among-carriers.md).
- `modem-patrols` has 1,293 and 1,072 late readings on two seeds, against 1,148 and 623 for 0.6.0.
- The audits on modems are late more often. See [rounds on real processes](rounds-on-real-processes.md).
