# What a gateway holds on one disk

**Problem.** The gateway acknowledged a bundle for another peer, and every fragment but the last, once its spool had it. The sender then let go, so a lost spool lost the
bundle with no report. `lost-spool-takes-what-was-acknowledged.py` showed both.

| option | outcome |
| --- | --- |
| Refuse them as not acceptable, unless the operator opts in | Not built. It is safe, but by default nothing would cross between two peers, and no large file would pass between two gateways. |
| Copy them into the node | Not built. A node sends nothing to itself, and its disk is often the spool's. |
| **Refuse them for now, keep them, and acknowledge the repeat** | Chosen. Bundles for the mesh already went this way, so it removes an exception. `one_disk` gives the old answers. |

An answer waits 2 s for the other peer, and not the 20 s that it waits for the node, because answers go in order and a peer can be slow for good. It does not wait at all for
a peer that has no session. Under custody the transfer is acknowledged at once, and only the signal waits.

A sender must get past a refused fragment. Our own offered it again after 5 s, ahead of the rest, so a file of more than a few windows never became whole. Putting a refused
fragment behind those that had never been refused was not enough: after a lost spool, the first five took turns for ever. All refused fragments now take turns.

At first our sender also rested a second after a fragment's first refusal, which is now the normal answer. That cost a second for each fragment on any link: in
`export-deleted-when-peer-refuses.py` a file of 20 MB took 22 s where 0.6.0 took 3.7 s, and on a loaded machine it missed the script's 40 s. Never resting for fragments was not
built, since a full peer would get the whole file every 5 s.

**Cost.** Without custody or `one_disk`, all fragments but the last cross twice, and our sender rests a second whenever one is refused again. A bundle for a peer that is away crosses
again at each of its sender's retries. Status reports stay on one disk, and are off by default.
