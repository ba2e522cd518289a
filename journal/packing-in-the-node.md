# Packing and encryption in the node

## The problem

A packed body is useless without what it was packed against. That thing must be as safe as the message: when another message is lost, expires or is cancelled, when the source burns, and when the destination loses its disk.

## Where the pattern lives

| option | why not, or why |
| --- | --- |
| an earlier message | It is delivered and deleted, or expires, while its followers live. A post that then loses its disk can read none of them. |
| a fleet dictionary, by decree | It needs setting up, and takes 55 bytes a reading against 17. |
| an object with custody of its own | Every holder of a piece must also hold it, or a carrier with the only copy is of no use. That is a second protocol, with its own offers, mirrors and expiry. |
| **in every piece, under its seal** | Chosen. No rule of custody changes, because a piece is whole by itself. |

Links and stores then avoid the repetition, each by itself. That leaves two things to be sure of.

- **A link.** Slots last for one meeting, on a lane that delivers in order, and the sender names the slot. The record is restored before anything reads it. A parcel from a third node can be malformed, and its forwarder then forgets all its slots.
  The same layer serves parcels, or each copy for a carrier would bear a pattern as long as a plain reading.
- **A store.** The shelved note is written twice, in the commit of the first piece that names it, and erased with the last. If damage takes both, its pieces count as damaged and are fetched again. So two bad places can now cost a flow's backlog on one disk, where they cost two readings.

| case | why it is safe |
| --- | --- |
| another message is lost, expires or is cancelled | Nothing refers to it. |
| the source burns, or the destination is wiped or restored | Any copy is whole. The key comes from the destination's credentials and the source's certificate, which it needed for the tag already. |
| a retry | The booking covers the plain body, and the count of pieces follows from the plain length. Each piece unpacks to its own 2 KiB, so packed, repacked and 0.4.0's plain pieces mix. |
| a successor or a rotation | New credentials have the old secrets. A task is encrypted for its device's oldest key in force, since a new one may be announced before the device has it. |
| a move to a new fleet | Both ends store the flow's key with their pieces. I first meant to store only ciphertext, which would have lost the unread inbox and the backlog. |
| all posts | Only alerts go there, and they stay plain. So they still abridge against each other, and an old post reads them. |
| the quarantine | It compares and hands out plain bodies, so two tries are one version. |

## Release 0.4.0

An old relay checks a piece's length against its head, and allows 512 bytes of extensions. So the long form has the pattern in the body, and pads a piece of a longer message. It costs about as much as the plain reading.

An odd extension was meant to make an old destination wait. It does not: 0.4.0 checks the tag first, calls a cipher's tag invalid, and relays then drop their copies. Even a patient refusal would let tasks expire while their device awaits its upgrade, and hold up
other flows at the last relay. So a source must know. **A fleet that 0.5.0 founds has credentials that 0.4.0 refuses,** and codes from its first reading. In an older fleet a source waits for the destination's own word, so what it sends before its first
receipt is plain. Coding at once and falling back on a refusal would let any relay turn encryption off. Three bytes in each receipt of such a fleet carry the word, for good; nothing yet lets an operator say that the upgrade is over.

If a post goes back to 0.4.0, a live source learns that and sends plain pieces, in about 30 s. A burnt source's coded pieces wait on its mirror until the post is upgraded again.

## The cipher

Keeping the old tag over a stream cipher, with a synthetic nonce of 4 bytes, would have cost tasks 4 bytes and been patient at an old post. It would be a construction of our own, so AES-GCM-SIV is used. A tagged piece grows by 4 bytes.
**A signed one grows by 16,** which misses the target. A node that is neither post nor issuer lacks the keys of all but posts, and sends to others packed but not encrypted.

For `any_post` and groups: a flow's key is 16 bytes, and nothing but `Keyring::key_for` and `find_key` knows where it comes from. A message for several readers can carry it wrapped for each, beside the pattern, so that links and stores keep that once too. Five of the coding's flags are free, and a release
that does not know one leaves the long form as an odd extension. The cipher's tag does not cover the destination, except through the key.

## What the search found

- The last piece of a reading of 2,049 bytes was packed against a pattern that was longer than its place, and could not be read back. It was a loss, at seed 6000001363.
- An offer gives the mean size of its pieces, which now vary fivefold. A nearly full taker asked for a piece and refused it, for ever (6000101067). It no longer counts the pattern, and the last piece may overrun the share for a destination's backlog.

## Two more places that took a stored size for another

- **A source seals its pieces again as it sends them,** and a run was weighed without that. After new keys, each of a post's tasks gains a certificate. With 400 small tasks waiting, a run outgrew its record, which the link leaves out. The scale now adds the most that a new seal can.
- **The quarantine judged a file by its first piece.** A file of 400 kB that began with zeros was let in, filled its source's share and could never be completed. A short last piece did the same. The file now counts at its plain length.

What is kept for watchers is still judged by a message's first piece. Such a file can displace more than it should, and watchers are told what they missed.

## Figures

| workload, seed | drain, s | its floor, s | bytes on air for a message and hop |
| --- | --- | --- | --- |
| `heal-storm` with weather readings, 20001, `--no-packing` | 52.0 | 34.9 | 349 |
| the same, packed: 20001; 20002; 20003 | 6.6; 4.9; 7.1 | 34.9; 29.2; 33.3 | 46; 44; 45 |
| `frugal-storm`: 20001; 20002 | 2,001; 1,501 | 1,447; 908 | 93; 88 |

No promise was broken. `frugal-storm` misses its target of half the floor. At 17 bytes a reading, bodies and patterns would be about a fifth of its bytes; the rest was not traced.

**Open at the time:** `a_post_that_comes_late_to_a_slow_crowd_seldom_misses_the_promise` fails, and is unchanged. Its bodies do not pack, and its post's radio is saturated. It allows 2 late seeds of 16, and had exactly 2. Encrypting only tasks makes that 3, only
readings 4, and both 9. Runs of up to 4,000 bytes leave 7, and rarer notices 6. It needs about 2% of the post's air back.

## Tests that changed

- The tasks with which `last_disk.rs` sets up spares of doubts are 19 bytes shorter, so that they take the room that they took before.
- `test_quarantine.py`, `damage-holds-unhit-tasks-for-their-issuer.py` and `gateway-under-faults.py` send random bytes in place of repeated ones. The sensor of the console's test of a filling post does not pack.
- `Harness::of`, the node's `Mesh::with_caps`, the outbox's unit tests and `repeating_an_order_sends_only_to_the_members_that_a_full_store_refused` turn packing off. They fill stores and links with one repeated byte, which now packs to nothing. They still encrypt.
- `damage::spoil_bytes` finds its place by piece and offset, where it searched for plain text. `a_folder_that_is_adopted_before_its_card_is_mounted_stays_whole` greps for an alert in place of a reading.
- The captured relays of `ages.rs` and `black_holes.rs` pick their victim by length and number, and replays keep the piece's coding.
- The trust test's unknown format is 4, not 3. The hashes in `fixtures/formats/store-4/piece` changed with the new field, and its bytes did not.
- The checker takes a message's length from its given body, in `limits.rs` and the inspector.
