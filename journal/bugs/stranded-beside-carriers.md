# Carriers that were no use kept messages from their only way

**Found by** the developer of [the stranding fixes](../stranding.md), a model, who left them as limits.

**Showed as** messages that waited until they expired, in three layouts:

1. A chain that is never whole, with a truck parked beside it.
2. The same chain, with a drone that calls at one sensor and goes nowhere else.
3. Two carriers that call at one island, never at the same time. Files and readings for devices did not cross, and nor did any receipt.

**Cause.** The last resorts along fixed links were switched off by any carrier, in reach or lately so. A parked truck took no news from sensors, and so never learnt the way.
And carriers left only swapped classes on islands, as a cache that fetches no notices.

**Fix.** One rule, `last_resort`, now says which neighbour gets spare copies of what has waited:

- A sensor notices when more sensors come in reach. Sensors do not move, so a fixed link has come up. News that comes just then is retraced after five minutes, and what is for a device is flooded after 20.
- A parked carrier takes and passes on news as a sensor does.
- A carrier that has met no other for half an hour leaves what is 20 minutes old on the sensors that it passes. Their offers to the next carrier bring back the notices.

These are copies, and not custody. We first meant to hand custody to the informant, as is done where no carrier comes. But a sensor whose informant is out of reach lifts custody back to the truck, and the two would pass it to and fro.

**Test.** `stranding::chains::messages_reach_the_post_over_a_chain_that_has_a_truck_parked_beside_it`, and the last three shapes of `stranding::random`, 100 seeds each.

**What failed.** Leaving only files and readings for devices on the island delivered little and brought no receipt. A carrier also did not plan its flows again on meeting a sensor.

**Cost.** Spare copies along the way of the news after a jam lifts, of what is five minutes old and unconfirmed. A lone carrier copies what is late to every island on its round.

**Left open then,** and [since narrowed](stranded-across-a-large-island.md) to devices that send nothing. Islands of more than 32 sensors (`a_task_crosses_a_large_island_between_links_that_are_never_both_up`, expected to fail), and two carriers that share only an island while each meets others.
Lifting either condition is a one-word change, but the rule then floods the fleet. A holder cannot tell a device beyond a link that is down from one that has burnt, so every task or file for a burnt device would go to all 4,000 sensors.
A bounded cure needs sensors to advertise where a link comes and goes, which is a new kind of route.
