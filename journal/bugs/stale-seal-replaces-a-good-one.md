# A truck swapped its good seals for a mirror's revoked ones

Found by the tester of the last fixes, a model, with real processes.

**How it showed.** After a post's rotation, a truck took ten readings with new seals, and then passed the sensor's former mirror. The post rejected all ten. With the sensor burnt, they were lost.

**Cause.** The fixes in second-copy-made-under-a-revoked-key.md and restarted-truck-keeps-stale-seals.md marked pieces as outdated on suspicion. A relay cannot check a tag, and replaced such a piece with whatever came.

**Its twin.** A truck that met the mirror *first*, both having the decrees, suspected nothing. It then answered the source's new seals with "I have them", and the source counted it as a second disk.

**Fix.** A source that tags a piece again names the two generations of keys in its head, as an optional extension. So a relay no longer guesses. In a flow with a revocation, a piece is outdated unless it names keys in force, and it never gives way to one that names older keys or none (`Standing` in keyring.rs). The rule about neighbours whose decrees differ is gone.

**Test.** `crates/node/src/tests/revocations.rs`: `a_carrier_keeps_its_new_seals_when_it_passes_a_mirror_that_has_the_old`, `a_carrier_that_has_old_seals_from_a_mirror_takes_the_new_from_their_source`.

**Cost.** 5 bytes in each head of a flow whose source or post ever had a revocation. A relay reads its pieces of such flows at each start and revocation. Pieces of a source that is still of 0.3.0 name no keys, so they cross again whenever they are offered, and two different seals of one of them can still be swapped. So upgrade before rotating.

**Rejected.** Taking a replacement only from the source or the giver. A relay forgets the giver at each parting, and counts as one any neighbour that hands it custody of a piece that it has already, as the stale mirror does. It would not have mended the twin either.

**Wrong guess.** Naming the generations had been rejected before, since a piece that names none proves nothing. It need not: such a piece is only open to replacement, as all were.
