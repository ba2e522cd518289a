# A revocation lost the messages that their source could not seal again

Mended in 0.5.0 by a [quarantine](../quarantine.md).

Found by a model that read the manual.

**How it shows.** A sensor has a mirror, and burns. Its key or its post's is then revoked, and the post refuses the mirror's copies.
`crates/node/src/tests/revocations.rs` shows both, as tests that are expected to fail: `a_burnt_sources_reading_outlives_the_revocation_of_its_own_key` and `..._of_its_posts_key`.

## The source's key: no fix is possible

Take two runs. In one, the sensor accepts a reading, hands it to an honest mirror and burns. In the other it has been captured, and the captor hands the same bytes to the same mirror at the same time.
The operator then revokes it, in both. Every other node has the same history in both runs, so the post delivers both readings or neither, and a revocation promises to refuse the second.
A date in the decree does not help, since nobody knows when the capture was, and a mirror's word for when it got a piece is a second captor's for the asking.

A source that has lost its disk is in the same place. What comes back to it under an old key is its own, or a captor's, byte for byte. It seals again what it holds at its first start with new keys, and the manual says how to
prevent even that. Doing so for what comes later would let a captor have forgeries signed with the new key.

Where no key has leaked, nothing need be lost, since both keys work until the revocation is published.

## The post's key: an attempt that failed

A tag can be made by either end, so a post's captor can forge any sensor's. A signature cannot, and needs no key of the post. experiments/sign-every-piece.patch signs every piece, and the second test then passes.
But a reading grows by 52 bytes, and that broke promises with no fault at all:

| test | with signatures |
| --- | --- |
| a post comes late to a slow crowd | 88 of 710 readings miss the 30 s, where none did |
| a backlog beside files | it misses its limit, at 22.6 s |
| two tests of a 128 kB store | it no longer holds 180 readings of 300 bytes |
| airtime of an island's mirrors | 5,978 ms, where it was 4,398 |

Signing only the mirror's copy was not tried. In a backlog every reading has one, and that is where the air and the room are short.
