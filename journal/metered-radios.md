# Metered radios

An idle satellite link between a truck and a post cost 217 MB a month, and took photographs from a slower radio that was free. The figures are from six idle hours of
`crates/lab/tests/promises/metered.rs`, for both directions and with IP and UDP headers.

| change | what it gains |
| --- | --- |
| A beacon every 80 s | 2.7 MB a month, or 3.0 at 2% loss. A link that appears, or an idle one that dies, is noticed that much later. |
| A metered radio ranks behind every free one | A meeting moves to a free radio that reaches the same neighbour. |
| The router adds a penalty | A free path of several hops beats the metered one. |

The penalty is not in the link's own cost. The node reads that as airtime, and would size its offers, and refuse readings, as if the link were very slow.

## Limits on classes and bytes

These were first left out, because routes knew no classes. If a metered link only refused readings, its node would still advertise a route to the post. Its island and every passing drone would hand it
their readings, and they would wait there.

| option | verdict |
| --- | --- |
| Refuse at the link | Rejected by that argument, with no trial. |
| One gradient for each class | Rejected with no trial: every mesh would pay for three times the adverts. |
| A larger penalty for each class that is barred | Penalties add up, so a chain of suspects, or two links that bar files, would read as a bar on readings. |
| Two bits of the cost, combined by their maximum | Kept. It costs nothing where no limit is set. The classes must nest, so readings cannot be barred while files pass. |

The allowance is counted in the node, and not in the daemon, so that the simulator can cut its power, and so that its day goes by the least age, which no wall clock moves.
The count on disk leads by 1/256 to 2/256 of the allowance, which bounds the writes at 256 a day.

When a bar rises, a neighbour may already have agreed to 256 kB of each flow, which would eat the share kept for tasks. Ending the meeting takes that back with no new rule, and a task sent at that
moment still keeps its 30 s. I guessed that 800 kB of allowance would then deliver 8 to 13 files of 60 kB. It delivered 4, on a link of 8 Mbit/s with a round trip of 600 ms and 2% loss.
The rest was in flight, or behind a lost frame, when the meeting ended. I first accepted that and lowered the test's bound. Then its second day paid for 268 kB of files and delivered none.
So both ends now stop sending what is barred at once, and the meeting ends at the first chores 10 s later. The test has its first bound again.
