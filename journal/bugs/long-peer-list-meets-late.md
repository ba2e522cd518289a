# A long list of peers was searched too slowly

**Found by** the tester of the links, a model. A post listed 2,000 sensors at 1 Mbit/s. Of twenty that were switched on, eight had delivered after 95 s.

**Cause.** Absent peers took turns within 2% of the radio, so a round took four minutes.

**Fix.** The share grows, up to 20%, until a round fits in 50 s. The link now [counts that airtime](peer-list-beacons-fill-the-radio.md).

**Test.** `a_long_list_is_searched_within_a_minute`.

**Cost.** That post spends 8% of its radio on searching, not 2%.

**Still open.** A search takes 2,400 bits, so 2,000 of them take 96 s of a whole radio of 50 kbit/s, and no schedule can keep the promise there. And each holds the socket's buffer for 3 s
while the kernel asks for its address, which allows 35 a second. So a round takes over 90 s from about 3,000 absent peers, or 350 at 50 kbit/s. The small end must then list the hub.
