# A leaf on a microcontroller

The problem: a sensor without Linux, on the mesh's own wire, with the mesh's promises. [The manual](../docs/leaf.md) says what it does, and
[the internals](../docs/internals/leaves.md) how.

## Choices

| question | choice | why |
| --- | --- | --- |
| How do issuers learn of a leaf? | Its certificate says so. | A post has the roster, and so can refuse before any contact. The price is that releases before 0.7.0 cannot read that certificate. |
| Identity keys | None. | They serve only to reach a device whose certificate is unknown. A leaf speaks with posts, so it links no `blst`. |
| The log | Its own, in 300 lines. | `sequential-storage` is asynchronous, and removes an item by writing a word twice, which flash with error correction forbids. Its queue also stops behind one message that lives long. |
| Sealing | When a message is sent. | A stored message then needs no tag, and outlasts a change of keys. |
| Packing | None. | It would add the coder and its patterns to a program that is already too large. |
| Custody of tasks | None: they wait in memory. | Only outcomes are written, and the parent has the room. |
| Blank flash | It counts as erased, unless enrolment has marked it. | Without the mark, a post that restarted made its earlier tasks doubtful, since their ages were guesses: 6 of 1,000 seeds. |
| A task in doubt | It waits until it expires or is cancelled. | To skip it once the issuer had spoken lost tasks that had never run, in 104 of 4,000 seeds. |
| A leaf's time | Nodes weigh it like that of any node with no battery. | When they ignored it, a restarted post with only leaves around it never confirmed its clock, and its tasks waited for ever. |

## What went wrong on the way

- A parent took a leaf's frames to its next parent for signs of life, and never gave it up. Only frames under the meeting's keys count now.
- Tails have no turn, so a leaf slept in the middle of one. It gets none.
- A few long-lived records among many notes took a page each, and filled a small store. The log now carries sparse cargo along.
- Every change that lets a parent leave a frame unanswered costs a leaf a period for each call. `leaves::readings_alerts_and_a_burst_of_tasks_cross_two_sensors_in_time` shows that.

- A skip was written, and the reset that followed took the event that told of it. Unread skips are now in the books.
- A leaf took its date from a hello that had waited 15 s, and its post then never agreed with it. It now asks for a fresh one.
- A relay's `Pace::is_in_rounds` stayed false in a quiet meeting, so it reported nobody behind it and lookups passed it over. This mend also applies to meshes without leaves.

## The search

It was tuned on the first 4,000 seeds from 20,000,000,000. [The figures](../docs/figures.md#a-leaf) are of others. These still fail, at the timings of this writing:

| seed | what happens | a way to mend it |
| --- | --- | --- |
| 20000101159 | More tasks are in doubt than the leaf has memory for, so their giver offers the rest for ever. In 20000101671, which has that symptom too, the leaf has burnt and a meeting between two nodes begins again. | Refuse offers of tasks that follow a held one, so that the giver backs off. |

In seed 20000100240 a former parent kept its spare. We thought that it did so for good, but the post was holding back the receipt for a fifth of the leaf's patience, which is 17 minutes.
A post that answers a leaf now tells the others who brought those pieces too. Shortening the leaf's patience was not tried, since every leaf would pay for more receipts.

A leaf took a call that had crossed its own frame for the answer, slept through the real one, and had its task a period late. `scenarios/leaves.toml` showed that at one seed of twelve.

In seed 20000301298 a stale copy of a task that had run reached the erased leaf. Its issuer said that it was over, and the application was told that it was skipped. It is now told nothing.

In seed 20000103420 the leaf was erased and then its issuer, whose new tasks never ran. The first guess was that the leaf asks about only one start's tasks. A trace showed
that they rightly waited behind an old task in doubt. The leaf had named that task once, just before the issuer lost its disk, so no operator could see what to cancel.
An issuer also forgets a naming after a day. The leaf now repeats it, as a node does.

## The size

The first build took 407 kB. Compact SHA-2 and AES, and a `core` built for size, made that 341 kB. The target of 200 kB is far off. The rest, by rough count of symbols:

| part | kB |
| --- | --- |
| the leaf, with what was inlined into it from `hop`, `wire`, `keyring` and `clock` | 120 |
| what was not inlined from those | 80 |
| cryptography, with two versions each of `curve25519-dalek`, `aes`, `sha2` and ChaCha, and `snow` | 55 |
| `core` and `alloc`, of which B-trees are 19 | 55 |

## What is left

- **Flash.** Decode only the records that a leaf takes, where it now has the codec of all (11 kB and their drops). Give `keyring` and the roster vectors in place of B-trees (19 kB).
  Use one version of each cipher, and write the two Noise patterns without `snow` (about 25 kB). Count time in microseconds where `Duration` brings wide arithmetic. Those would give about 260 kB.
- **RAM** has been measured, and not bounded. The stack's 18 kB are mostly a few large frames, into which much was inlined.
- **No real board.** The nRF52840 example has only been compiled, and no firmware drives an SX126x through `phy`.
- **Packing,** so a day fits 256 KiB only with bodies of up to about 45 bytes.
- `run`, `survey` and the console do not know leaves: the last two take one for a sensor.
- The fault search draws no rollback of a leaf's flash, no change of keys and no groups. Scripted tests cover the last two.
- A parent that sleeps cannot serve a leaf.
- Leaves have been played in cells of up to twelve, and never under a duty cycle of 1%.
- `.ci/bare-metal test` took about two minutes with one of its builds cold, on a busy machine. Its tests take 20 s. A run with nothing built has not been timed.
