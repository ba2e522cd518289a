# Each revocation carries the whole list

## The problem

A post that had lost its disk believed a revoked key if its neighbours were small ([the entry](bugs/new-post-takes-a-revoked-key.md)). They knew of the revocation, but had no room for its signature.

## The plan, and why it was not enough

The plan was to sign all revoked keys in each revocation, so that the newest would do. But `rotate` signs a revocation long before it is published, and the authority never hears when that is. After `rotate 3` and `revoke 7`,
publishing the second would shut out node 3, which still waits for its new keys. In a fleet that is being rotated by hand, that is hundreds of nodes for weeks.

| option | verdict |
| --- | --- |
| List only what `revoke` has named | Safe, and misses the case that was found, which is a rotation. |
| A further command that records the end of a rotation | The procedure of 0.4.0 would either break, or silently keep the bug. |
| A post signs the list of what it has seen published | A captured post could shut out anybody for good. |
| List rotated keys apart, and let every node take a neighbour's word that one was published | One captor could shut out every node whose rotation is unfinished, everywhere. |
| **The same, but only a post that has lost its disk takes that word** | Chosen. The harm needs a captor, a lost disk and an unfinished rotation. It stays at that post, loses nothing, and ends when the node has its new keys. |

## Form

One signature over 4,162 nodes would not fit a link's record if their numbers are sparse, and each revocation would send all of it again. So the list is signed in pages, by a hash of the node's number.
A page is dropped when others say all that it does. That needs no serial number, so a fleet's folder from an old backup does no harm.

Pages are not decrees, because 0.4.0 could never match the digest of a node that held them. They go in three optional records, which 0.4.0 skips. The single decree still spreads as before, through old nodes too.

## Costs

- In a fleet with any revocation, each meeting offers the pages' names: 9 bytes for up to 256 nodes, and about 290 for 4,162.
- One more revocation sends one page, which with its offer is under 1,500 bytes on air at 3,000 revoked nodes (`one_more_revocation_takes_one_page_of_air_and_no_more_room`).
- Pages take up to an eighth of a store. A 128 kB store holds most of a list of 4,162, and six of them hold it all between them.
- `publish` of 0.4.0 refuses the new file, and says to use a newer release. A *node* of 0.4.0 refused the list too, so an operator who had upgraded only the fleet's folder
  could not revoke at all. The new `publish` now gives such a node the decree alone, and says so. On real processes, a revocation then shuts its node out through any mix of the two releases.

## What no design can mend

A post that meets only the captor learns nothing: its disk, credentials and neighbour are the same as if the key had never been revoked. A mesh whose revocations all date from 0.4.0 has no list until the next one.

## Tests

`crates/node/src/tests/revocation_list.rs`. The test that was expected to fail has moved there. It publishes the list with each revocation, as `publish` now does, and covers both a rotation and an outright revocation.
