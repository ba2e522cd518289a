# Sparing a sensor that is short of power

A sensor in the shade relayed and mirrored like any other. It should do neither while another can, and no promise may weaken. The options were weighed by reading the code, and only the last was built.

| option | verdict |
| --- | --- |
| It refuses custody and mirrors | It cannot know whether it is the only way, so this needs a second rule for asking again. |
| It adds a price to its own links | That needs no word on the wire. But in a crowd every banner would then look better than its own route, so it would call everybody. Mirrors need the word anyway. |
| Its neighbours add a penalty, as for a metered link | Any detour would win, even LoRa in place of Wi-Fi. And a dozen places read a route's cost as airtime. |
| Its neighbours count the hop as twelve | Kept. To every other rule the path is an honest, longer one, and the promises hold at any number of hops. |

The price shows as airtime in `post_routes`, and a sensor behind a weak one sends its checkups as rarely as one that is eleven hops further out.
Trails keep the cost at which they were learnt, so a change drops those through that neighbour.

A trial build made a third of all sensors save power in the fault search. On 2,000 seeds from 60,001 and 61,001, none failed with it or without. On 2,000 with modems, from 5,000,060,001 and 5,000,061,001,
10 failed with it, and each of those also fails without. The search itself draws neither saving nor limits on metered radios.
