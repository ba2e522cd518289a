# Leads about stores and second copies

Testers left these untried. "By reading" means that nothing was run.

| lead | how it ended |
| --- | --- |
| `on_one_disk` counts a copy that may be evicted | [Fixed](bug-spare-counts-as-a-second-disk.md). |
| A hung disk shows no fault | [Fixed](bug-hung-disk-shows-no-fault.md). |
| A lone reading shares a sector with its outline | [Fixed](bug-sector-takes-a-small-reading.md). |
| The floor passes a damaged reading that a mirror keeps | Fixed by [outlines](bug-damaged-message-gets-no-report.md), which hold the floor down. |
| A full store refuses `cancel` | Fixed earlier; `full_stores/controls.rs` tests it. |
| Saving keys writes after the room was checked | Not a bug now, by reading: an accept checks for the keys' note, and a note's write cannot fail. |
| Two half files block each other after a restart | Not a bug by themselves, by reading: the one that last found room can always finish. The node's own messages can take that room, and then both wait for those to leave. |
| A floor is never told twice, and its message may expire | Not a bug now, by reading: that message lives a week, and so do `Vouch` and `Vouched`. |
| A ledger of 512 KiB cannot be amended on a full card | Open, by reading. Over about 45 kB, which is 20,000 gaps, a ledger outgrows what the least reserve allows. If another program then fills the disk, that flow waits until it has room. A lower limit would stop a burnt source's backlog, which is worse. |
| A source over a lowered cap refused one read of its reports | Open. It came back in one test under heavier padding, and not without. The refusal is temporary. |
| A file that can never fit the memory or disk is refused with `retry` | Open, not tried. |
| The escape buffer can fill with pieces whose route has gone | Open, not tried. |
| A relay's flows, and bytes that wait for a hung disk, are outside the memory budget | Open, not tried. |
| A damaged task in the inbox, with a later start's behind it, blocks other sources | Open, not tried. |
| Notes of merged starts stay until the next start; a tiny disk stays `disk_full`; an overdraft passes for a lowered cap; disks that copy on write | Open, not tried. |
| A file crawls through a small relay; receipts for a backlog with gaps come at 256 a second | Open, not tried. Both are only slow. |

## Seeds of the fault search

| seeds | how they ended |
| --- | --- |
| 850009584, 853002484, 853005602, 853019970 | [Fixed](bug-shut-out-task-names-nothing.md). |
| 851003718, 854002398 | The source is truly full. Readings in doubt take 80% of 128 kB, and an hour's keys take the rest. Both shrunk cases pass once the application uses no keys. |
| 850005851 | The source seems truly full, of readings in doubt and one task after another for a destroyed node. The checker counts only those that are open at the end. |
| 850002219 | It passes, but one timing of 12 does not. There a reading that is newer than its destination's loss stays in doubt, after 300 s on a link of 20 kbit/s. |
| 855003731 | [Fixed](bug-doubt-with-no-room-is-not-named.md). |
| 851000742, 860004625 | Nothing is stuck. A reader that takes 3 s for each entry is still working through its backlog when the case ends. |
| 860005463 | The search's operator cancels a task for a destroyed device every 20 s, and each time the issuer asks again. |
| 70242298, 860013896 | [Fixed](bug-readings-in-doubt-stay-on-air.md). |
| 860015503 | Open. Hundreds of starts of one source each offer a piece every 4 s to a destination that is full of doubts. |
| 417035824 | Open. A question's spare stays on a truck that is off its path, until it is evicted or a week is over. |
| 71031325 | [Fixed](bug-thousand-starts-never-settle.md). |
| 851006174 | Open, not traced: a thousand starts of one source. |

Of 20,000 unused seeds from 863,000,000, eleven fail.

| seeds | what they show |
| --- | --- |
| 863013487 | A loss. A source takes 90 kB in 14 s, its link moves 1.1 kB a second, and it burns after 76 s. That is [the start of an overload](bug-batch-misses-its-second-disk.md). |
| 863001006 | A full relay refuses the last third of a file for ever. By the trace, the earlier pieces are in the next relay's memory and get no signal, so the rest never counts as the front. No fix was tried. |
| 863009470, 863009950 | A reading is never settled after a clock's jump across two restarts, and a doubt is newer than the loss. |
| 863015786 | A slow reader is still at work. |
| 863016730 | A radio is 90.6% busy. |
| 863002245, 863004705, 863009111 | A source never accepts a message. Not traced. |
| 863001355, 863003208 | Pieces are still on air. Not traced. |
