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
No layout that writes one page can avoid that. The simulated disk never loses the note, so the search does not play this case.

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

Compaction can still bring a message near its outline, and in 3 of 200 histories a page took both copies of a tombstone. With the echo switched off both happen too, the second in most histories. Each has a test that is expected to fail.

**Accepts,** timed in turn with 0.4.0, three runs each: 1,890 to 2,222 a second one at a time, from 1,458 to 1,713. That includes packing and encryption, which 0.4.0 lacks.
Batched accepts fell from 104,800 to 65,500, and a backlog from 91,800 to 66,900. The 6 µs more at the source and 5 at the destination are probably that coding, but were not profiled.
