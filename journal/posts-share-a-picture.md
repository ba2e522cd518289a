# Posts ask each other for the newest facts

## The problem

With twelve real posts linked, each saw 2 of 24 readings, and one called 33 of 36 nodes "never heard". The target was one picture of 4,000 sensors, with no leader, in under 10 kB/s for each post.

The roofline: a post must be told 122 readings a second. At 290 bytes each that is 35 kB/s. So each fact may reach a post only once, and must take under 70 bytes with its id.

## Options that were only reasoned about

- **Each post pushes its own changes to the other eleven.** A burnt post's facts never reach a replaced one, and the middle of a chain carries 36 pairs' traffic each way.
- **Comparing digests.** With 133 changes a second, every bucket always differs.
- **A cursor for each pair.** Each fact arrives eleven times.
- **Version vectors that advance with each answer.** A fact that was outranked is gone. If the answerer burns before it has sent the winner, the asker claims a fact for which it has nothing.

The choice was to pull with version vectors, and to merge a vector only at the end of a pass, as directory servers do. A writer is one start, so a restored backup reuses no number.

Ages alone cannot order two versions, since posts reckon them differently and would disagree for ever at any threshold. Clocks alone let a post that is a year ahead always win. So ranks give a total order, and ages only cause a rewrite.
With that rewrite switched off, 14 of 200 seeds end with an older edit or reading.

## What each part gains

`cargo bench -p embermesh-lab --bench picture 40001`: kB/s that a post sends on a 20 Mbit/s trunk with 2% loss, as the mean and the most. Every byte on air counts. The readings are drawn afresh each time, which is the worst case.

| ground | as built | numbers left in the text | asking every post, however far |
| --- | --- | --- | --- |
| all linked | 7.4, 8.3 | 10.3, 12.3 | 7.5, 8.6 |
| 3 by 4 | 7.2, 9.0 | 10.0, 12.8 | 17.0, 26.2 |
| ring | 7.2, 7.3 | 10.1, 10.1 | 24.4, 28.0 |
| chain | 7.1, 8.4 | 10.0, 11.8 | 31.5, 47.1 |
| star | 6.6, **70.7** | 9.4, 101.6 | 13.3, 79.7 |

Seed 40002 gives the same within 0.4. Posts agreed 6 to 17 s after a cut of ten minutes, and a replaced post had everything in 1 to 4 s.

On seed 1, asking busy posts later took the grid's most from 11.2 to 9.2. It did nothing for "all linked", which stayed at 16.3, though that was the case for which it was written. The guess of an unlucky order of asking was wrong:
twelve posts in earshot counted as a crowd, and met in a tree. Having posts meet each other on a fast radio gave 8.3.

The hub of a star misses the target. It must tell eleven posts, and only a broadcast would help.

## What failed

- A layer's fragment was not counted against an answer's size, so large layers never arrived. The search showed it in 97 of 500 seeds.
- An answer that the port refused, while earlier ones awaited their notices, cost the asker its whole patience. 17 of 400 seeds took over 30 s. Sending the same bytes later would make its facts look younger, so it is made afresh.
- The facts of an answer that took over 4 s were marked for good as having unsure ages, so a wrong clock decided between edits in 4 of 3,000 fresh seeds. But late is not unsure. A port's message now gives both bounds of its age, and an answer is dropped if they are far apart.
- An ask that the port refused counted against the other post, which was then passed over, and its layers came twice. Six of those seeds took over 30 s, and one still does. With stores of 4 MB, a port's share lets only about 75 kB/s pass,
  and layers of 300 kB cross post by post. It is kept as `layers-late-through-small-stores`.
- A metered link's penalty in a route was taken for 50 s of airtime for each kB, and an alert waited minutes for its budget. The status now gives the two apart.
- An id does not name an alert, since one for all posts has twelve. Matching by body and sequence number could take tomorrow's "fire" for today's acknowledged one. So only a sealed date joins copies, and undated ones stay apart.

## What a second reader found

- The ledger forgot its oldest alert, where the picture forgets the noisiest node's. So 10,000 alerts from one sensor kept another's fire from a post that was cut off.
- A rule raised nothing for a second fire if the cool readings before it were late, or went to another post. A gap in a flow's numbers and another post's cool reading now end the spell. The price is a repeated alert, ten minutes or more after the last hot reading.
- The map's colours went by ages alone, and showed reading 7997 of a burst in place of 7999. A CBOR reading with bytes or a tag in it gave no fields. A field named `a;=1` was a formula where a spreadsheet splits at semicolons.
- With two LoRa sensors between two posts and an alert every half hour, alerts took 6 to 15 s, and under a duty cycle 48 minutes or more. Their budget takes every duty cycle for 1%. Raising it was not tried, since at 1% one reading already waited 119 s, against 1 s without sharing.
- Another post's facts fix the clock of a post that has yet to learn its time off. That is open too.

## A silent node's path

A list of hops in each reading would cost bytes on every hop of every reading, and could not be sealed. Naming the next hop in the node's health costs one to five bytes every 5 to 20 minutes, which readings earn like the rest of the report.
The price is that the hops of one path can be of different ages.

## Tests that were changed

- `test_health.py` expects "never heard" for "never heard here".

The longer health also moved two timings, and those tests were left alone. Case 5000400683 then failed at 4 of 20 timings, its own among them. Five sources on one channel passed their first 200 timings, and had a second disk only after 38 s at timing 248.
