# Second copies behind fresh readings

## The problem

In seed 1165903 a truck with a 128 kB store sends 100 readings of 2,000 bytes over a 50 kbit/s link, and loses its disk after 55 s.
The link moves about 3 kB a second. Each reading that left made room for a new one, and a flow's fresh allowance, four such readings in 5 s,
took half of the air. A reading that had missed the allowance was still on one disk after 52 s. That was 50 timings of 400.

Fresh readings outrank backlog by 4 to 1, whether or not the backlog has a second disk. Those that a node relays count too.

## Options

Equal shares would change nothing here, since the fresh readings had only half. Sending only copies strictly first would make a fresh reading wait
for the whole backlog. I ran neither. Instead, fresh readings pay more for their turns while the sender's own only copies wait. Making
the only copies cheaper would have taken air from files too.

The last column is `reading_wait_after_5s_s` at p99, from `embermesh sim` on heal-storm.

| rule | timings failed | seeds 51 and 55, s |
| --- | --- | --- |
| before | 50 of 400 | 0.767, 0.801 |
| fresh readings get a fifth, from the first byte | 0 of 200 | 0.887, 0.953 |
| the same, after 1 s of airtime | 0 of 400 | 0.828, 0.987 |
| the same, and backlog that is sent earns that airtime back | 0 of 400 | 0.874, 0.977 |
| **the same, after 3 s** | 0 of 400 | 0.767, 0.801 |
| the same, after 5 s | 0 of 300 | 0.767, 0.801 |

I had expected the storm's fresh readings to be too few to notice. The first two rules each raised p99 in seven of nine seeds, by about 0.06 s on average.
With 3 s the storm's figures are the same to the last digit. With 8 s, the test at 20 kbit/s loses 5 of its 60 readings. Before, it lost 40.

## The cost

Where fresh readings need over a fifth of a link and the sender has only copies waiting, they are now delayed, those of other sources too.
A delay seemed better than a loss. The rule is for readings alone: a file on one disk keeps its share.
