# Flight plans

A carrier's history gives its *mean* wait for a post. It cannot tell a drone that is two minutes from home from one that
has just left, and knows nothing of a post that it has not met. An operator often knows both.

## Options

I built only the last.

| design | why, or why not |
| --- | --- |
| Flood a contact plan, and route over its graph | Every sensor would store and relay every plan. One wrong contact misroutes custody far away, where nobody can see that it was wrong. |
| Flood each plan, and let the giver look the carrier up | The same flood, and the giver cannot see whether the carrier keeps its visits. |
| Send each plan to its carrier, which advertises the result | One small message. No new record on air and no new rule for copies. The node that uses the plan is the one that sees it fail. |

The price is that a plan speaks only of posts: it cannot name a meeting of two carriers, or steer a task to a sensor.

Times count from publication. The message already carries its age, so a carrier with a wrong wall clock reads the plan
rightly. Only posts may publish, because every node holds their certificates and so can check for an issuer.

Trust moves halfway to 0 or 1 with each visit, and weighs the planned wait against the learnt one. I did not tune the
halving or the 60 s of grace.

## What failed

The first tests showed a planned carrier getting no copy. On meeting it, the giver took its claim as hearsay, 600 s
worse, so the carrier no longer looked *much* better; and a carrier that is merely better must be roaming. A carrier
now counts as roaming while its plan is in force.

That made wrong plans look useful. On the shift change, tasks waited 37 s over the floor without plans, 5 s with true
ones and 10 s with swapped ones. Plans say nothing about tasks, so the gain must have come from the roaming flag, which
then lapsed on a patrol that met no new faces. Roaming has since been redefined, and the gap has all but gone.

## Figures

At 155d0c9. Mean seconds over the floor, for seeds 1, 2 and 3, with a plan for every carrier that reaches a post.

| scenario | plans | readings | tasks | mean MB |
| --- | --- | --- | --- | --- |
| patrols | none | 23.1, 24.8, 49.8 | 5.8, 7.3, 5.3 | 171.8 |
| | true | 22.5, 22.7, 47.2 | 5.3, 7.4, 9.8 | 173.1 |
| | `error_s = [300, 900]` | 23.7, 23.2, 50.2 | 2.2, 8.1, 6.5 | 171.9 |
| | `swapped` | 23.3, 25.3, 49.5 | 2.3, 9.6, 11.0 | 172.4 |
| shift change | none | 31.9, 34.3, 55.2 | 10.7, 9.5, 11.4 | 104.2 |
| | true | 29.3, 31.4, 51.6 | 6.8, 8.5, 12.4 | 104.4 |
| | `error_s = [300, 900]` | 31.4, 36.4, 57.3 | 7.0, 9.0, 11.6 | 104.8 |
| | `swapped` | 30.6, 33.6, 54.7 | 7.3, 9.0, 10.4 | 103.8 |

True plans take 5% and 8% off readings' time over the floor, and gain on all six runs. Wrong ones cost at most 3% on
average, and 6% on one run. The p99 moves by 8 s at most. Tasks, of which there are only 133 and 233, move both ways.

The gain is small for the reason that the loss is: nearly every carrier gets a copy of a late reading anyway. I would
expect plans to matter more where copies are scarce, as they are for files, and have not measured that.

With plans up to 10 minutes out, published twice, and carriers killed, wiped, rolled back and given clocks a day ahead,
the shift change kept every promise. So did the demo scenario with plans, on real processes.

## With readings running downhill

At 4af3163, where a copy goes only to a shorter wait, plans matter more in both directions, as I had guessed they would.

| scenario | none | true | 5 to 15 minutes out | swapped |
| --- | --- | --- | --- | --- |
| patrols | 10.1, 14.5, 21.9 | 6.4, 12.7, 18.6 | 13.4, 15.7, 27.9 | 9.4, 15.8, 26.4 |
| shift change | 25.2, 28.1, 37.9 | 18.6, 20.6, 15.2 | 21.9, 27.8, 32.4 | 28.5, 32.1, 39.4 |

True plans take 19% and 40% off. Wrong ones cost up to 23%, since a carrier that claims a short wait also stops giving copies.

## As released in 0.2.0, on ideal radios

Readings' mean time over the floor, on three seeds. Bytes on air change by 2% at most.

| plans | `patrols` | `misleading-shift-change` |
| --- | --- | --- |
| none | 12.1 s | 20.1 s |
| true | 10.5 s | 14.4 s |
| each visit 5 to 15 minutes out | 17.8 s | 21.8 s |
| another carrier's | 14.0 s | 25.7 s |
