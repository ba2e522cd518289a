# A summary that grows

**The problem.** The summary in `synced` had 448 bytes, for about ten series. A source with more kinds of message left the rest out, and long damage then took those without a report.
`what_bad_pages_take_of_many_different_messages_is_reported` showed it with 100 lifetimes. A series also fell out when deliveries had split it into too many ranges. A post with an order for 10,000 members has 10,000 kinds.

| option | result |
| --- | --- |
| Encode all of a longer summary at each commit | Not built. It reads every flow and writes 400 kB for each receipt of that order. |
| A file of its own | Not built. It needs a third sync for each accept. |
| Merge lifetimes, so that there are fewer kinds | Not built. A retry that refills an outline could outlive its lifetime, and it does nothing for many destinations. |
| Keep the 448 bytes, and give each other message a slot | Not built. A series that deliveries split has no room for its messages' slots. |
| One range a line, with the eighth and later lines at fixed places in `synced` | Chosen. |

A line is one range, so adding or deleting a message touches at most three lines, and a split is paid for by the record that went. The last line moves into a hole, so the file has no gaps to compact.
The checksum is a sum over the lines, and changes with them. A commit with 10,000 lines, of which one has gone and one is new, writes 128 bytes of them and makes the same two syncs.

The annex is written after the log's sync and before that of `synced`. A power cut there loses the summary, as it did before, and the next start builds it again from the log.

**Cost.** From the eighth series on, each takes 64 bytes of the store and about 110 of memory. Messages whose kinds alternate in one flow are a series each, so a full store holds up to about a quarter fewer short readings of that sort.
Each start writes the whole annex once.

**A wrong guess.** We took it for an invariant that every listed piece is held. After damage, a long message has only its first and last outlines. It now stays listed, where 0.6.0 forgot it, and the invariant is on its last piece.

**Left.** A full store of 0.6.0 lists only what it has room for at its first start. A disk that another program has filled leaves the annex unwritten until it has room. Unread reports are not in the summary.
