# Three bad pages, or one in a small store, took a message and its report

**Found by** the developer of the search of lone sources, a model. It is mended for a source with up to about ten kinds of open message.

**How it showed.** Readings at a source with no neighbour were neither delivered nor reported.

**Cause.** A message and its outline lie in one log, and [any distance loses to longer damage](two-bad-pages-lose-a-report.md).

| option | verdict |
| --- | --- |
| More distance. | Tried before. A small store has no room for the padding. |
| Take a gap in a flow's numbers for a loss. | Not built. Messages that have ended leave gaps too, and a gap has no lifetime. To ask about it would cancel a message that a mirror still has. |
| A note that lists the open messages. | Not built. It would lie in the log, just behind the newest. |
| A second file of outlines. | Not built. It takes a third sync, and a compaction of its own. |
| **A summary in `synced`.** | Chosen. That file is written with every commit anyway. |

**Fix.** The summary lists series of like messages (`vault/src/summary.rs`). It is believed only if it is that of the log's last commit, and used only if the store has had damage. A start then writes the missing outlines again, and all else is as for any damaged message.

A series has only its first and last stamps. A lost message takes the stamp of the next that survived, so it never ends early. It is marked as a retry from as far back as the survivor before it, so that a destination with a lost disk does not take it for new.
Series are not merged across lifetimes, since a retry is written with the lifetime of the outline.

**Cost.** 22 bytes in `synced` for each commit, and about 43 for each series, within the same page. A cap under 1 MB gives 470 bytes of its reserve for that. The report is late by up to the time that the lost messages spanned.
The time that it takes was not measured.

**Tests.** `so_is_what_three_take` and `so_is_what_one_takes_from_a_small_store`, which were expected to fail, and three more beside them. On real processes, the script of this name leaves 24 of 100 readings unreported on 60e85672, and none now. 2,000 unused seeds of the search of lone sources pass, from 3951000000.

**What is left.** A page cannot list any number of different messages (`what_bad_pages_take_of_many_different_messages_is_reported`, expected to fail). That concerns a post with tasks for many devices, and a program that gives each message another lifetime.
The summary does not list unread reports, or messages that are already overdue. If the damage takes `synced` too, nothing is left that knows the ids.
