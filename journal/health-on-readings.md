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
The price is that a node which sends only a few short readings gives figures seldom.

## Nodes with no readings

| option | outcome |
| --- | --- |
| A control message | Not built. It is urgent, so with no route every hub and depot would get a copy, and then its notice. |
| An empty reading that the post hides | Not built. The inbox, the reports and the numbering would each need an exception. |
| A neighbour puts it in its own reading | Not built. The bound would be exact, but a truck among trucks has no such neighbour. |
| The post asks | Not built. Finding a node floods the mesh. |
| A checkup: a signed record that is handed toward any post | Chosen. It is 90 bytes a hop, with no disk, custody, copy or notice. |

It is a new kind of record because all that cross several hops are either routing or a promise. It uses the timer of the chores.

Nothing earns these bytes, so their share depends on the fleet. Three an hour are 0.75% of one sensor's readings at 300 bytes in 30 s.
They were 0.03% of the readings' bytes on air in `joined-day`, 0.04% in `camp`, and 0.08% with 4,162 nodes.

At first every node sent one each 20 minutes. An idle grid of 784 sensors, 20 hops deep on average, went from 2.8 bytes a second for each node to
4.1, and a wider one would have passed 5. A node now takes one turn in `hops / 6`, which gives 3.1. One beyond six hops is
therefore shown as silent between its turns. With or without checkups, that grid has a burst of adverts every 30 minutes.

## Silence and revocation

Silence needs no message: the post already knows when each node was last running.

A node first counted as revoked only while it had no valid keys. A test that published all that `revoke` writes, as an operator would, showed
the captured node as an ordinary one, because the announcement of its successor is among those files. It is now revoked until a
successor has been heard.
