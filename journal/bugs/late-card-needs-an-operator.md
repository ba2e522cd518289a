# Open: a card that comes after its store was given up needs an operator

Found by a model that read the journal.

**How it shows.** A store is moved to a card with no line in `/etc/fstab`, and the node's next start comes without the card. After 15 s the node begins a new store. When the card is mounted over that, the node
refuses everything. `crates/cli/tests/node/disks.rs` pins that: `a_card_that_comes_after_its_store_was_given_up_hides_nothing_in_silence`.

**It is a stall, and not a loss.** Both stores are whole. That test goes on to follow the manual, and all that either accepted arrives once.
A message expires if the operator comes later than its lifetime.

**Why the guess cannot be avoided.** A sensor that was backed up and wiped, and one whose store was moved to an absent card, see the same files for as long as the card stays away. The first must start unaided,
so after some finite time the second starts too, and accepts messages.

**Why the node cannot then go on alone.** Those messages are in the data folder, and a process without privileges cannot reach a folder that has been mounted over. Taking the card would leave them there in silence.

**Not tried.** A second link to every file of the new store, beside the node's record, would keep it in reach, and its messages could then be read into the card's store as if a mirror had brought them. That needs the record
on the same file system, and a merger of two stores' ledgers, clocks and keys, in which a slip delivers a task twice.
