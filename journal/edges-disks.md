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
without the card would look like a wipe.

## A store that was moved

"It is the same folder, or it changed" turned out to be no evidence: `mv data/* card` leaves the folder exactly as `rm data/*` does. A store that was
moved, with no line in `fstab` and no card at the next start, passed for wiped. So did the kind's other half: a store that is *copied* to a card
goes on running beneath the mount point, and when the card is mounted the node ran on the older copy and left its messages under it.

| option | why not, or why |
| --- | --- |
| Every emptied folder waits for `lost` | It breaks 0.2.0's way to recover, and every script that wipes. |
| Wait only if the machine has rebooted since | It misses a start before the mount in the same boot. |
| Start, and merge the two stores when the card returns | An unprivileged process cannot reach a folder that is mounted over. |
| **A second link to a file of the store** | Chosen. It outlives the deletion, and a move to another disk must read the file first. Unread and deleted proves that no copy exists. |

The file is renewed at each start, so its name also tells the store from a copy. Where nothing can be proved (`noatime`, a backup since the start, a record
on another disk), the node at first waited for an operator. The audit showed what that costs: on a `noatime` disk, which is usual on flash, no wiped sensor ever came back.
"Moved to a card that is absent" and "backed up, then wiped" are the same to the node, so it now waits 15 s for a late mount and then starts as lost. If the card comes after that, it is refused by name, and nothing is hidden in silence. A copy that is made while the node runs, and mounted before it next starts, is an old disk like any other.

## What the check costs

A lazy unmount, a mount on top and `rm data/*` all let writes go on succeeding, to files that the next start would not see. So each sync is followed
by a look at the path. That was three `stat` calls, and cost a fifth of the single accepts. The calls take microseconds. But since Linux 6.13, a file whose
times have been read gets a finer time at its next write, so each sync found the inode changed. `access` reads no times.

| after each write and `fdatasync`, on ext4 | median of 2,400, in turns |
| --- | --- |
| nothing | 246 µs |
| `stat` of the folder and the segment | 355 µs |
| `stat` of the folder, `access` of the segment | 265 µs |

## No inodes

The reserve kept bytes for compaction, but compaction also makes a file before it deletes one. With no inodes each commit
failed, the store reopened, and 0 of 2,000 accepted messages left. Deleting the reserve would free one inode, which the
program that took the rest would take too. So the store keeps four empty files, renames one into a segment when it must, and
renames a retired segment back. Free inodes now count as free space, so the node refuses new messages in time.

The first log of faults was wrong in a way that only this test showed: each inode that the store freed ended the fault for a
few milliseconds, and 0.3 s gave nine lines. A fault now ends only after 3 s without it.
