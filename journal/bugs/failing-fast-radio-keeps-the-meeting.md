# A fast radio that passed no data kept the meeting

**Found by** the tester of the links, a model. Two nodes shared a clean radio, and a faster one that passed only short datagrams. A third of a backlog arrived in 30 s, or nothing.

**Cause.** Radios were ranked by their rate alone, and a probe is short enough to cross.

**Fix.** `Links::rank` ranks a radio by what the link has lately delivered, for moving a meeting and for greeting. Only a link that costs three times a clean one is marked
down, so ordinary loss swaps no radios. Comparing prices, as the finder proposed, was not enough:

- A price is at most ten times a clean link's, so a dead radio of 20 Mbit/s still beat a clean one of 250 kbit/s. The rank has no ceiling.
- Data that is lost with a probe is blamed on a cut and not counted. So eight answers in a row that tell only of lost data also mark a radio down.
- A radio that had never been timed spent one grant for 24 s at its cautious pace, and asked for no answer. Its frames now ask.
- A radio that is left carries no data, so its record would never mend. After a minute it is tried afresh.

**Tests.** `a_meeting_leaves_a_fast_radio_that_fails_its_data` (the worst wait was 106 s, and is 13 s) and `a_fast_radio_that_has_failed_is_used_again_once_it_works`.

**Cost.** While the fast radio fails, each retry takes a few seconds of each minute, and changes the link's price twice. After it mends, the meeting may stay on the slow one for a minute.

**Seen, and not mended.** One badly timed handshake can make a spare radio of 20 Mbit/s read 260 kbit/s. It is then never chosen while the other works, and so never timed again.
