# Two bad pages took a whole backlog

**Found by** the tester of the store, a model, on real processes.

**How it showed.** The first 8 KiB of a lone sensor's store went bad, and all 2,880 readings were lost. Release 0.4.0 lost 23.

**Cause.** A backlog's pieces only name their flow, key and pattern. Those were in one note, whose two copies lay a page apart however long the backlog grew.

**Fix.** A third copy follows the newest piece, moving once for each 4 KiB. One more stays behind whenever the backlog has doubled. The script now loses 16.

| option | verdict |
| --- | --- |
| Rebuild the note from the outlines and the credentials | Not built. A pattern cannot be rebuilt, and a relay has no outlines. |
| Only move the second copy forward | Not built. Two bad pages that are far apart would still take everything. |
| A copy for every so many pieces | Not built. Its room grows in step with the backlog, and a packed reading is smaller than the note. |
| A moving copy, and one for each doubling | Chosen. A day of readings has nine. |

**Test.** `two_bad_pages_take_no_more_of_a_backlog_than_lay_there`.

**Cost.** One note and its tombstone for each 4 KiB of backlog. The format is the same.

**What is left.** Damage that covers every copy also takes the pieces after the last one, which fill under a page.
