# Talk that starved tasks at a duty cycle of 1%

**Problem.** In seed 7000000229 (LoRa at 1%, 29% loss, 14 tasks), relays spent their airtime on queries, lookups, hellos and adverts, and tasks were undelivered after 9,480 s. There were two causes.

- The waits for answers were stretched by a frame's time, but not by the duty cycle. A hop takes a minute or more at 1%, so queries were repeated before they could be answered.
  Honest neighbours were taken for black holes 23 times, and each suspicion brought adverts, retractions and lookups.
- A reply that saved up for its urgent bytes lost its savings to shorter frames for other peers. Its peer gave up after 28 tries, and the meeting began again.

**Decision.** Under a duty cycle below 10%, the waits grow in proportion for destinations whose next hop is on that modem. A query about a doubt still goes before the pieces would be sent again.
Urgent frames and replies for other peers leave the airtime that the oldest reply needs.

One run says little, so the case was played with other seeds for the air. The options were chosen on 56 of those.

| Change | Runs that fail, of 56 |
| --- | --- |
| None | 41 |
| The link alone: replies keep their savings, and a peer that is heard gets more time | 28 |
| Waits ten times as long | 8 |
| The same, but only while the radio has nothing saved | 10 |
| Waits ten times as long, and no asks while a reply saves up | 5 |
| That, and more time for a peer that is heard | 0 |

Holding back only the asks let replies to one peer starve another altogether, so replies are held back too. With that, more time for the peer made little difference (3 against 4 of 80), and was left out.
Smaller shares for lookups or for the rest of the talk gained nothing.

On 60 further seeds, 50 runs failed before, 7 with the longer waits alone, and 4 as it now is. The typical median wait fell from 5,300 s to 2,660 s.
Of the 1,500 seeds from 5000600000, 5 fail where 7 did. The figures of lora-valley are unchanged (seeds 40001 and 40002).

**Cost.** On LoRa at 1%, a lost receipt is asked for after 400 s rather than 40 s, and a real black hole is routed around after 100 minutes rather than 10, even in an idle mesh.
Seed 5000601247 passed before, and now leaves two readings in needless doubt.
