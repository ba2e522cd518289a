# One page for a small commit

**Problem.** A reading of 300 bytes wrote 13 to 18 kB on a sensor. Each commit was padded so that the two copies of a note, and a message and its outline, lay 4 KiB apart.
That touched two pages, had a third written as zeros ahead of it, and brought on compaction.

| option | pages a commit | verdict |
| --- | --- | --- |
| Pad, as before | 3.2, measured | It wears the card. |
| Pad only to the next page, or write second copies to a second region of the file | 2 at the least, by arithmetic | Not built, since it cannot reach 5 kB. |
| Write the second copy in a later commit | 1 | Not built. An idle node's newest notes would have one copy for hours, and a commit would no longer be whole. |
| Write both together, move the second a page later, and echo it in `synced` meanwhile | 1.1 to 1.2, measured | Chosen. |

The `synced` note was already rewritten after every commit, and the system writes it out about twice a minute, so the rest of its page is free.

| bytes of pages for a reading, at one a second for 120 s | before | after |
| --- | --- | --- |
| a sensor with a live path | 13,517 | 5,291 |
| alone | 13,210 | 4,574 |
| cut off, and mirroring a neighbour's readings too | 17,647 | 8,670 |

**What it costs.** The echo is not synced. If the power fails and the log's last page goes bad too, the commits of the last half minute in that page can lose both copies. Before, only the last commit could.
We believed that no layout that writes one page could avoid that. It was wrong: see [Taking turns](#taking-turns).

**Wrong guesses.**
- Commits that retire a segment were at first padded, for fear of an echoed tombstone beside an older backup. With small segments the padding then caused the next retirement, and 1,000 commits still wrote 4.3 MB. Recovery now ignores only the echo's tombstones for whole segments.
- A start at first wrote the whole end of the log again, messages too. Only pairs and outlines need to move.

**Tests that changed.** `two_bad_pages_in_a_row_cause_no_doubt`, an open bug, passed while its few commits were all echoed, so it now tries longer histories too.
Damage falls on other bytes now, so the open seeds 3000710847 and 3002001017 pass by chance. Seed 3000900064 shows the first one's symptom, and two listed seeds show the second's.

**At a post** with its bridge on, 100 live sensors and 133 readings a second, a reading now writes 8.0 kB, against 56 kB that was measured for 0.4.0 with 400. The target is 4 kB.
It makes 1.4 syncs a reading, 0.9 of them in the node's store, so only commits that wait for company could go lower. That would delay every custody signal, and was not tried.

**A second reading** added random histories (`crates/store/tests/store/copies.rs`). Power cuts that bring back any older `synced` changed no record, on full disks and under lowered caps too, and neither did a backup with a newer note. One bad page did take both copies of a note, in two new ways:
- A record of over 8 kB that reached into the page made the gap look like an old backup, so the echo was ignored. The gap is now measured from that record's end.
- A second copy moved to the next segment, and compaction then copied its first to just beside it. Compaction now looks for twins in the log's last page. Padding each commit that ends a segment mends it too, but 1,000 commits in small segments then wrote 4 MB.

Compaction can still bring a message near its outline, and in 3 of 200 histories a page took both copies of a tombstone. With the echo switched off both happen too, the second in most histories. Both were [mended later](#compaction-and-tombstones).

**Accepts,** timed in turn with 0.4.0, three runs each: 1,890 to 2,222 a second one at a time, from 1,458 to 1,713. That includes packing and encryption, which 0.4.0 lacks.
Batched accepts fell from 104,800 to 65,500, and a backlog from 91,800 to 66,900. The 6 µs more at the source and 5 at the destination are probably that coding, and were [profiled later](one-node-speed.md#after-packing-and-encryption).

## Taking turns

Release 0.6.0 [gave this up](bugs/last-write-is-lost-with-a-bad-page.md), and syncs both files.

The loss above needs two faults, but they are not independent: a cut is most likely to spoil the very page that is being written.

| option | pages a commit | verdict |
| --- | --- | --- |
| Sync `synced` after every commit | 2, and two syncs | Not built. It gives up the flash target and half of the single accepts. |
| Sync it as well after every second commit | 1.5 | Kept only for commits that cannot take the next way. |
| Sync it whenever 25 s have passed | about 1 | Not built. It helps only nodes that commit more rarely than that. |
| Every second commit syncs `synced` in place of the log, with its own bytes in it | 1 | Chosen. |

While either page is being written, the other covers every earlier commit. So a cut and a bad page together hide at most the last commit, as in 0.4.0. No design that writes
one page a commit can do better: the only trace of the last commit is in the page that it wrote, so a disk that has lost that page looks the same as one on which the commit never ended.

The commit is one entry in the note, under one checksum, so two torn tries at the same address cannot add up to a whole one. The note's header names the end of the *previous* commit,
so a torn note does not pass for damage. The simulated disk tears the unsynced log at each cut, so the search now plays the copying back. It still never loses or tears the note.

**Found on the way.** A commit that compacted, and whose mark then went bad before the note reached the disk, was dropped as torn although its originals had been deleted. Such a commit now syncs the note before it deletes.

**What it costs.** Nothing that was measured. Side by side, a sensor with a live path wrote 5,222 bytes a reading both before and after, and one alone 4,574 and 4,676, all with 1.03 syncs.
A post at 133 readings a second wrote 5.8 kB and 5.6 kB. It was traced on a busy machine, so its commits were shared more than in the 8.0 kB above.

**Two bugs that it bred.** The search found 3 seeds in 1,500 in which a running store lost a damaged message that a start would have found in the note. It now keeps that commit in memory, and the next commit mends the log from it.
A test with real processes found the note written into a bare mount point. It is now opened through the folder's handle.

**Filling pages.** One sync of the log in four writes two pages. Padding to the end of a nearly full page (`experiments/filled-pages.patch`) gave 4,437 bytes alone but 5,359 with a live path, and was left out.

**Wrong guesses.** At first a commit synced both files whenever it added zeros, ended a segment or deleted one. A relay's test then counted 15 syncs where it allows 14. Zeros need no sync, a segment can end one commit later, and deleting an empty segment moves nothing.

## Compaction and tombstones

| fault | cause | remedy |
| --- | --- | --- |
| A message lay near its outline. | The store knew that an outline described "something earlier", and compaction changes the order. | It is told which record, and holds back whichever of the two comes second. That also replaced the vault's map of outlines. |
| The same, for a second copy that was about to move | Compaction put the first where the second was going. | A commit that compacts places those seconds afresh. |
| A removed record came back. | The tombstone for a moved copy was first written at the end of an echo, and its distance was measured from the start. | It is also written before the echo. |
| The same, in a padded commit | Only records called for padding. | Tombstones do too. |

Padding a page on each side of the copied records would have been simpler. It was not built: at 8 kB for each of a small store's 13 segments, it leaves more garbage than compaction aims for, so compaction would never end.

Besides the tests' own histories, 1,200 passed for notes and for outlines, 1,500 for tombstones, and 3,000 for a cut with a bad page.

**Tests that changed.** The two that were expected to fail are plain tests. `keep_apart` takes both records, so its callers in the tests name the message. A history no longer brings back a note from before one that was synced.
`between_commits_nothing_is_unsynced` now allows the write and the zeros of a commit that the note has, and then requires that a cut changes no record.
