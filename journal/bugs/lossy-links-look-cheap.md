# Links that lost most frames were priced as nearly clean

**Found by** the tester of the links, a model, in the workload `lossy-grid`: 25 nodes at 50 kbit/s, whose longer links lose 60%.

**Showed as** 79 of 192 readings that never arrived, and a mesh that never fell quiet.

**Cause.** Only a node's own long frames set a link's price, and none count while its probes go unanswered, since that looks like congestion. So the lossy links stayed cheap, and took the routes as short cuts.
Their meetings ended 1,500 times in 420 s, and each end set off adverts.

**Fix.** A node counts how many of a peer's frames follow a gap in their numbers. A cut or a full queue counts once, so this shows steady loss alone. From 45% the link is priced as poor, until twelve frames in a row arrive.
A node in a crowd also expects less of a neighbour whose beacons it often misses. And on a lossy link it waits up to 15 s for a peer that it still hears.

| changes | late readings, on five seeds |
| --- | --- |
| none, one seed | 139 |
| the longer wait alone, one seed | 126 |
| the price | 1, 0, 3, 0, 2 |
| all three, with a quick estimate | 0, 1, 0, 0, 0 |
| all three, as kept | 0, 0, 0, 2, 0 |

The quick estimate flapped on a link that lost 30%, so the one that is kept spans 128 frames. Bytes on air fell from 4.9 MB to 1.4 MB.

**Test.** `storms::readings_keep_to_the_clean_links_of_a_grid_whose_longer_ones_lose_most_frames`.

**Cost.** A lossy link whose peer has gone deaf is given up after 15 s, not 6. **Still open:** a few readings are late on about one seed in five.
