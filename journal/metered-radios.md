# Metered radios

An idle satellite link between a truck and a post cost 217 MB a month, and took photographs from a slower radio that was free. The figures are from six idle hours of
`crates/lab/tests/metered.rs`, for both directions and with IP and UDP headers.

| change | what it gains |
| --- | --- |
| A beacon every 80 s | 2.7 MB a month, or 3.0 at 2% loss. A link that appears, or an idle one that dies, is noticed that much later. |
| A metered radio ranks behind every free one | A meeting moves to a free radio that reaches the same neighbour. |
| The router adds a penalty | A free path of several hops beats the metered one. |

The penalty is not in the link's own cost. The node reads that as airtime, and would size its offers, and refuse readings, as if the link were very slow.

## Not built

Limits on classes and on bytes a day were left out, by argument and with no trial. Routes know no classes. If a metered link only refused readings, its node would still advertise a route to the post.
Its island and every passing drone would hand it their readings, and they would wait there. A spent allowance has the same effect. Both limits need a route that says which classes it takes.
