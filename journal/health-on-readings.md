# Health rides on readings

**Problem.** A post could not see a store filling up, or a battery running down. Health had to cost under 1% of the readings' bytes, leave a
drained mesh quiet, and add no state that grows.

| option | outcome |
| --- | --- |
| A control message now and then | Not built. Its flow, seal, custody signals and notice cost many times its figures. It needs a timer, is sent when the mesh is otherwise quiet, and piles up in a partition. |
| In beacons or adverts | Not built. It reaches only neighbours, or every relay keeps an entry for every node. |
| An extension in a reading's sealed head | Chosen. Relays already carry extensions, the tag covers it, and it shares the reading's custody. |

It takes 14 bytes, or 26 with `battery`. A head that differs also breaks a run of pieces, so 20 more are charged. Readings
earn a byte for each 100 of theirs, and nothing is sent on credit, so the bound holds for any traffic and any number of restarts.
The price is that a node which sends no readings, or only 3 kB in each start, sends no figures.

Silence needs no message: the post already knows when each node was last running.

A node first counted as revoked only while it had no valid keys. A test that published all that `revoke` writes, as an operator would, showed
the captured node as an ordinary one, because the announcement of its successor is among those files. It is now revoked until a
successor has been heard.
