# A revocation keeps what it refuses

## The problem

The manual told an operator to revoke a lost sensor. Its mirror's copies were then refused, and the backlog was gone. [The last attempt](bugs/revocation-loses-a-burnt-sources-messages.md) proved that nobody can tell those
readings from a captor's, and concluded that no fix was possible. The proof is right, and the conclusion was a wrong guess: the node need not tell. It can keep them, and let a person decide.

The same cause lost readings when the *post's* key was revoked, and when a wiped source had been given its messages back under a key that was then rotated out.

## What it does

- A destination stores a piece whose seal is true under a revoked key as a record of its own (`Origin::Quarantined`), outside every flow. It still answers `Invalid`, but only after the sync, since a custodian drops its copy on that answer.
- What waits unread when the revocation comes is moved there.
- Relays no longer drop signed readings, alerts and files under a revoked key. They treat them as they already treated tags: carry them, and take a newly sealed copy in their place.
- A source keeps what came back under a revoked key until it has been refused once. It never seals that again.

## Options

| question | options | chosen, and why |
| --- | --- | --- |
| How is it handed over? | Into the inbox, as doubts are; or by its own calls | Its own calls. An entry needs a ledger, and a captor could then use up the numbers of the successor's real messages. |
| What is it stored as? | Notes; or pieces | Pieces. A note is written twice and read whole into memory at each start, and a file can be 256 MB. The mirror is the second copy. |
| What does a full quarantine do? | Evict the oldest; answer `StoreFull`; answer `Invalid` and say so | The last. Eviction lets a captor flush real messages. `StoreFull` would keep forgeries in every relay's custody, retried every 4 s. After `Invalid` only keepers hold them, and offer them again. `status` names the source, durably. |
| How is it shared? | First come; a fixed share for each source; half of what is left | Half of what is left. One file can then take 5% of the store, and hundreds of small backlogs still fit beside a flood. A captured *post* can forge every source, and so fill it all. That is said, and bounded at 10%. |
| When does a message leave? | At the end of its lifetime; only on purpose | On purpose, or when the same message arrives with a seal in force. Its source is burnt, so nobody would report an expiry. |
| How does a keeper learn that it is there? | A signed notice; not at all | Not at all. A notice is a ledger's word, and would also release a live source that could seal it again. So the destination remembers what was dropped, for the latest flows, or it would come back. |

## Costs

- A mirror offers its copies until their lifetime ends, as before. With a successor announced that was every minute, since only a node with no keys in force got the 30 minutes' rest. The rest now doubles:
  a reading is offered 8 times in 127 minutes (`a_mirror_offers_a_replaced_sensors_backlog_ever_more_rarely`).
- A captor's *signed* forgeries now stay with a mirror for their lifetime, as its tagged ones always did.
- The quarantine is not at-most-once. An operator who takes a message whose source is alive may get it again in the inbox, under the same id.
- A fleet with no revocation pays one map lookup for each piece.

## Tests

`crates/node/src/tests/quarantine.rs`, and the manual's procedure on real processes in `crates/cli/tests/node/keys.rs`. The two tests that were expected to fail demanded that the reading be *delivered*, which the proof rules out.
They keep their names, and now demand that 200 readings, an alert and a file cross three hops, outlive a restart and be read back byte for byte, with no entry and no ledger.

## What a second look found

The choice for a full quarantine was wrong. It assumed that a keeper always remains, but a source and its mirror often burn together, and a custodian drops what is `Invalid`.
Of 100 readings that only a truck had, 27 reached a small post's quarantine and 73 were lost. So were 73 that had come back to a wiped source.

| option | verdict |
| --- | --- |
| Relays never drop what is refused under a revoked key. | A carrier would keep every forgery for its lifetime, though the quarantine had it. |
| Answer `StoreFull` alone. | Safe, but the pieces cross the air again every 4 s. |
| The giver rests whatever is outdated and refused for room. | A successor's first seals count as outdated too, so a full destination would delay them by up to half an hour. |
| **Answer `StoreFull`, and add the optional record `TurnedAway`.** | Chosen. The giver treats it as `Invalid` but drops nothing. One of 0.4.0 skips it, keeps the pieces, and offers them every 4 s. |

A carrier now keeps forgeries while the quarantine is full, until someone empties that or their lifetime ends.

An answer has one reason, and the last refusal of a run set it for all. So a piece that only lacked room could be called `Invalid`, and dropped. `Invalid` now goes in an answer of its own.

Unread messages were moved into the quarantine only within its share: 28 of 150, in a store that was a quarter full. They take no new room, so the share no longer applies.

They are copied in one step, and the originals' room comes back only later, so a store that was over half full still lost some. Now the quarantine takes over the inbox's own record when there is no room for a copy.
Nothing on the disk says so: the next start finds the revoked seal and moves the piece again, as it would after a crash just behind the revocation.

## A forgery in a real message's place

A forgery that came first, under a real message's id, kept the real one out, and dropping it dropped both. Three tests showed it. There were two causes.

- **What was dropped is remembered by id.** A piece with other bytes is already turned away while the forgery is there, so its holders keep it. But after the drop it is refused as `Invalid`, and never stored.
- **A file is put together by id too.** A forgery of its first piece turns away only that piece. The others are stored beside the forgery, their custodian lets them go, and they are dropped with it.

| option | verdict |
| --- | --- |
| Forget what was dropped. | Tried. Both readings then arrive, but the file is still lost, and dropped messages come back, which fails `a_full_quarantine_says_so_shuts_out_nobody_else_and_gets_the_rest_later`. |
| Do not remember an id that two bodies have claimed. | Not built. It misses a forgery that is dropped before the real one comes. |
| Remember a digest of each dropped piece. | Not built. A flow's few ranges become an entry for each piece, which needs a share of the store and of memory, and a captor can overrun any such share. The file is still lost. |

We first thought that no small design mends both. One does, once nothing in the quarantine goes by id alone.

- **Versions.** Pieces are filed by id, alleged length and number. Those that differ only in their bytes lie in the order of their arrival. Version *k* has the *k*th at each place, or else the last,
  and dropping it leaves what another version shares. No record on the disk changes, since a start digests the pieces again.
- **Names.** The operator names a version by its id and a digest of all its pieces. With ids alone, a repeated `drop` would have deleted the real one unseen, and `take` would have overwritten its own file.
- **What was dropped is remembered by digest**, one piece for each KiB of the store, which takes about 3% of it. The objection above was wrong: a captor who overruns that share only makes dropped messages come again.
  Our first version let those fill the quarantine each time, so that 509 of a backlog of 900 never got into a store of 256 kB. What may have been forgotten now gets half of its source's room, and all 900 arrive.
- **A dropped piece of a file proves nothing about the file**, since a forgery can copy all but one of the real pieces. So its holder is told to keep it, and it is taken again once any unknown piece has begun a version.
  Only the latest dropped version of a file is remembered, or two forgeries could cover the real one between them. The cost is that a custodian keeps a dropped file until its lifetime ends.

No seal covers a whole file. If forged and real pieces arrive in turns, the real bytes are all kept, but in different versions. Chaining each piece's seal to the last would sort them, and would cost bytes on every file's every piece.

`an_invalid_piece_does_not_make_invalid_those_of_its_run_that_lack_room` tests the answer with one reason, from the second look. With the refusals merged again, it fails: both pieces are called `Invalid`.

A second reader tried three versions of a file, with restarts. The real one survives two forgeries that share nothing with it. If only the first shares pieces with it, the third version takes the second's pieces in their place,
though each came whole. A shared piece is stored once, and nothing records with which versions it came. That test is expected to fail.

## Tried: a chain of hashes, so that one version is always the real file

Versions are made by the order in which rivals came, so a captor can leave none that is the real file. `experiments/chained-pieces.patch` gives each later piece a hash of all those before it. The last piece then stands for the whole, and the quarantine follows the hashes back from it. A tree would need the whole file before its first piece, which an upload does not have. The hash is keyed by the flow's key, or a relay could test guesses at the bytes.

The test that is expected to fail passed with it. So did the first half of a new one, at its first seed, in which a captor mixes up to 14 altered pieces and hashes with the real ones.

| one file of 4 MB over two hops | bytes on air without | with | wait without | with |
| --- | --- | --- | --- | --- |
| from a sensor to a post | 8,229,260 | 8,353,948 (+1.5%) | 75.9 s | 77.1 s |
| from a sensor to a sensor | 8,609,093 | 9,026,586 (+4.8%) | 79.5 s | 83.3 s |

The hash is only 18 bytes, but a piece whose head differs from the last one's repeats that head, and a signed one has its certificate there.

It was left out for three reasons.

- **The quarantine could not be emptied.** A drop spares the pieces that another version shares. With hashes, a version can have none of its own, and then it stays. Versions would have to be named by their last pieces, and no longer by rank, with another rule for the pieces that none follows.
- **`a_file_that_fits_only_once_takes_the_room_of_its_quarantined_copy` never ended.** It read the inbox again and again with no time passing, and asked for room to acknowledge. The longer heads may have filled its store, but that was not confirmed.
- **Every file would pay,** and the operator would still have to judge which version is real. Pieces of 0.6.0, and those that are written again after damage or under new keys, would have no usable hash.

A cheaper form would put the hash beside the cipher's tag, in each piece's own part, at 0.8%. Relays of 0.6.0 could not carry that, so it has to wait for a change of the wire.
