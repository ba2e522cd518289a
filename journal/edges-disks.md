# A bare mount point is not a lost disk

A node's card turned read-only, and was unmounted for 5 s. The node, which reopens its store every 2 s, found an empty
folder, took it for a lost disk and made a new store there. The card came back on top of it, and all that the node accepted
from then on was gone at its next start. A boot before the mount did the same.

A wiped folder must still start, unattended, and from the inside the two look alike.

| option | why not, or why |
| --- | --- |
| Never start on an empty folder without an operator's word | Safe, but a sensor on a ridge has no operator, and 0.2.0 promised that an empty folder starts. |
| Only refuse an empty folder on reopening | It leaves the boot. |
| A setting that names the mount | Off by default, so wrong for every node already installed. |
| Ask whether the folder is a mount point | systemd's sandbox makes every writable folder one, bare or not. Device numbers still differ, so those are compared. |
| **Record where the store was seen, on another disk** | Chosen. An empty folder starts only on evidence: it is the same folder, or changed after the record, or is a blank disk. |

A node that has no record yet, such as one just upgraded, goes by `/etc/fstab`, and otherwise waits on an empty folder for
a file `lost`. Enrolment writes no record on purpose: the store is usually moved to its card afterwards, and the first boot
without the card would look like a wipe. One gap is left. A store that is moved to a card after its node has run, with no
line in `fstab`, is taken for wiped if the very next start is without the card.

A lazy unmount, a mount on top and `rm data/*` all let writes go on succeeding, to files that the next start would not see.
So each sync is followed by a look at the path, which takes three `stat` calls.

## No inodes

The reserve kept bytes for compaction, but compaction also makes a file before it deletes one. With no inodes each commit
failed, the store reopened, and 0 of 2,000 accepted messages left. Deleting the reserve would free one inode, which the
program that took the rest would take too. So the store keeps four empty files, renames one into a segment when it must, and
renames a retired segment back. Free inodes now count as free space, so the node refuses new messages in time.

The first log of faults was wrong in a way that only this test showed: each inode that the store freed ended the fault for a
few milliseconds, and 0.3 s gave nine lines. A fault now ends only after 3 s without it.
