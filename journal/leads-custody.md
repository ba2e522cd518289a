# Leads about stores and second copies

Testers left these untried. "By reading" means that nothing was run.

| lead | how it ended |
| --- | --- |
| `on_one_disk` counts a copy that may be evicted | [Fixed](bugs/spare-counts-as-a-second-disk.md). |
| A hung disk shows no fault | [Fixed](bugs/hung-disk-shows-no-fault.md). |
| A lone reading shares a sector with its outline | [Fixed](bugs/sector-takes-a-small-reading.md). |
| The floor passes a damaged reading that a mirror keeps | Fixed by [outlines](bugs/damaged-message-gets-no-report.md), which hold the floor down. |
| A full store refuses `cancel` | Fixed earlier; `full_stores/controls.rs` tests it. |
| Saving keys writes after the room was checked | Not a bug now, by reading: an accept checks for the keys' note, and a note's write cannot fail. |
| Two half files block each other after a restart | Not a bug by themselves, by reading: the one that last found room can always finish. The node's own messages can take that room, and then both wait for those to leave. |
| A floor is never told twice, and its message may expire | Not a bug now, by reading: that message lives a week, and so do `Vouch` and `Vouched`. |
| A ledger of 512 KiB cannot be amended on a full card | Open, by reading. Over about 45 kB, which is 20,000 gaps, a ledger outgrows what the least reserve allows. If another program then fills the disk, that flow waits until it has room. A lower limit would stop a burnt source's backlog, which is worse. |
| A source over a lowered cap refused one read of its reports | Open. It came back in one test under heavier padding, and not without. The refusal is temporary. |
| A file that can never fit the memory or disk is refused with `retry` | [Fixed](bugs/file-too-large-for-memory-is-retried.md) for the memory. A disk may be freed. |
| The escape buffer can fill with pieces whose route has gone | [Fixed](bugs/stranded-pieces-fill-the-escape-buffer.md). |
| A piece in a relay's memory that is replaced by one with a newer seal is signed for, though still in memory | Open, by reading `store_received`. Its keepers still have it. |
| A relay's flows, and bytes that wait for a hung disk, are outside the memory budget | Open, not tried. |
| A damaged task in the inbox, with a later start's behind it, blocks other sources | [Fixed earlier](bugs/stale-task-blocks-other-issuers.md); `stale_entries.rs` now tests it with damage too. |
| A tiny disk stays `disk_full` | Open, and expected to fail in `draining.rs`. Under a large cap, the reserve and the room for recovery take the first 350 kB or so. Nothing is stranded: simulated disks of 80 to 400 kB drained and filled again. |
| Notes of merged starts stay until the next start; an overdraft passes for a lowered cap; disks that copy on write | Open, not tried. |
| A file crawls through a small relay; receipts for a backlog with gaps come at 256 a second | Open, not tried. Both are only slow. |

## Seeds of the fault search

| seeds | how they ended |
| --- | --- |
| 850009584, 853002484, 853005602, 853019970 | [Fixed](bugs/shut-out-task-names-nothing.md). |
| 851003718, 854002398 | The source is truly full. Readings in doubt take 80% of 128 kB, and an hour's keys take the rest. Both shrunk cases pass once the application uses no keys. |
| 850005851 | The source seems truly full, of readings in doubt and one task after another for a destroyed node. The checker counts only those that are open at the end. |
| 850002219 | It passes, but one timing of 12 does not. There a reading that is newer than its destination's loss stays in doubt, after 300 s on a link of 20 kbit/s. |
| 855003731 | [Fixed](bugs/doubt-with-no-room-is-not-named.md). |
| 851000742, 860004625 | Nothing is stuck. A reader that takes 3 s for each entry is still working through its backlog when the case ends. |
| 860005463, 613001453 | [Fixed](bugs/repeated-cancel-fills-the-store.md). |
| 70242298, 860013896 | [Fixed](bugs/readings-in-doubt-stay-on-air.md). |
| 860015503 | Open. Hundreds of starts of one source each offer a piece every 4 s to a destination that is full of doubts. |
| 417035824 | Open. A question's spare stays on a truck that is off its path, until it is evicted or a week is over. |
| 71031325 | [Fixed](bugs/thousand-starts-never-settle.md). |
| 851006174 | It passes now, at its own timing. Not traced. |
| 130007257 | Open. A cancellation's spare stays on a drone that is off its path, as in 417035824. |
| 130076401, 150038215 | Open. The only neighbour is behind 60% loss and a delay of 1 s. The source refuses for 33 to 36 s, and its radio is too idle for the checker to excuse that. What it holds is truly on one disk meanwhile. |
| 860005579, 873000368, 313001194, 311004900 | Open: radios of 20 or 50 kbit/s that are 90 to 92% busy for 10 s. Two are set to twice their rate, one has a delay of 1 s, and one has three links with 29% loss. Nothing is lost. Only shrunk, not traced. |

Of 20,000 unused seeds from 863,000,000, eleven fail.

| seeds | what they show |
| --- | --- |
| 863013487 | A loss. A source takes 90 kB in 14 s, its link moves 1.1 kB a second, and it burns after 76 s. That is [the start of an overload](bugs/batch-misses-its-second-disk.md). |
| 863001006 | [Fixed](bugs/file-stops-at-a-full-relay.md). |
| 863001355 | [Fixed](bugs/repeated-cancel-fills-the-store.md). |
| 863009470 | It passes now, in 40 timings of 40. Not traced. |
| 863009950 | A doubt is newer than the loss. |
| 863015786 | A slow reader is still at work. |
| 863016730 | A radio is 90.6% busy. |
| 863002245, 863009111 | Open. A source of 128 kB owes 26 or 28 kB for a burnt node, as a mirror or custodian. A task of 64 KiB does not fit beside that and the room for a trickle, so it is refused until those expire. The checker counts only a source's own messages and doubts. To take it, a mirror would have to hand its duty on. |
| 863004705 | Open, as 130030953. The keys of 1,408 readings take their third of the store, so more are refused until those are an hour old. |
| 863003208 | Nothing is stuck. A source that is full of doubts takes one reading at a time, and still has a backlog at the end. Its destination is full and reads slowly, so it refuses every other first try, which the checker does not allow for. |

Of 6,000 unused seeds from 866,000,000, with their drills, seven fail and none loses a message. The two marked * passed before these fixes.

| seeds | what they show |
| --- | --- |
| 866001932 | A task ends in doubt though it is newer than the loss, with its issuer's clock an hour behind. Shrunk, not traced. |
| 866000471, 866005396 | A source of 128 kB refuses, after its neighbour's or its own destination has lost a disk. Shrunk, they look like 863002245. |
| 866005437 | A source takes readings again in the last minute, once its keys are an hour old. |
| 866000681 * | Four pieces in doubt are sent again in the last minute, after 35 quiet ones. It is one timing of 40. |
| 866004075 * | A radio is 90.4% busy. |
| 1866004741 | An order has to be cancelled though its device has a record. |

## Groups' files through small stores

The tester of these fixes, a model, saw each once.

- A small relay that was killed after every stop of 12 s carried nothing in seven trips. Its load is probably unsynced for up to 45 s.
- Under a stream of large files, two small guards stopped taking turns, and one got nothing for two minutes.
