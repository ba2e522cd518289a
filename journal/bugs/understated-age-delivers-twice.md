# A captured relay can have a message delivered again after its destination has lost its disk

Found by a model that read the journal. It has since been [mended with a sealed date](../dates-and-identity.md), at the cost that the table gives.

**How it shows.** A relay keeps a piece that has been delivered. The destination loses its disk. The relay sends the piece again and says that it is new, so it is not put in doubt.
`crates/node/src/tests/ages.rs` shows it, as a test that is expected to fail: `a_replay_that_is_made_to_look_new_is_not_delivered_again_after_a_lost_disk`. The same goes for a start whose ledger has been forgotten.

**Cause.** Ages travel unsealed, since each relay adds to them, and only its age shows that a message is newer than the loss.

**Why no fix keeps the other promises.** Take a blank destination whose source is out of reach, and two runs. In one, an honest carrier brings a new message from a source whose clock is a day slow.
In the other, a captured carrier brings a day-old message that was delivered, from a source whose clock is right. Whatever the source seals, a date included, the destination gets the same bytes in both.
It must deliver the first and not the second. So one of three things has to give:

| give up | what follows |
| --- | --- |
| delivery with no round trip | After a loss, every flow waits for its source's word. A sensor that carriers serve waits two more trips, and one that has burnt never delivers. |
| independence from clocks | With a sealed date, a slow clock puts new messages in doubt, and tasks wait behind them. Each reading grows by 5 bytes, and a captor can lie about the time too. |
| at most once, against a captor together with a lost disk | As now. |

The first two harm honest fleets after every loss, and the third needs two faults. An application that keeps the ids that it has had is safe. The manual now says so, where it promised more.

**A second look.** Asking the source is worse than the table says. It knows only which messages have no receipt, and a delivered one whose receipt went with the disk has none. So it can clear only what it accepted
after it heard of the loss, and all that an honest sensor accepted until then would be in doubt. Neighbours' notices and the sealed floor do stop a replay, but only where they reach the blank disk first, and the captor chooses when to come.
