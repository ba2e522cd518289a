# A node exited if its data folder was inside a card that was not mounted

Found by the tester of the operator's tools, a model, by reading.

**How it showed.** With `data = "card/data"` and the card late, the process ended, where the manual promises a wait and a `status`.

**Cause.** A missing folder was always taken for a mistyped path.

**Fix.** If the record or `/etc/fstab` shows that its disk is away, the node waits. It still never creates the folder.

**Test.** `crates/cli/tests/node/procedures.rs`: `a_node_waits_for_the_card_that_its_data_folder_is_in`.

**Cost.** None.

**What cannot be mended.** A node that has no such evidence still counts an empty folder as lost after 15 s, and a card that comes later is refused until an operator chooses a store. A wiped sensor and one whose card is
late then see the same files for as long as the card stays away, so any finite wait is wrong for one of them. Waiting for ever was tried, and no wiped sensor came back (edges-disks.md).
