# "Neither delivered nor reported" on modems was two other bugs

**Found by** the fault search, as seeds 5000020205 and 5000020270. Those were mended, but the known issue stayed, with no cause.

The search gives this name to any message that has no *final* outcome when its case ends. So we took the listed seeds on modems that may show it, and the one in 2,000 unused seeds from 5052000000 that did. Each was played again for ten times as long, and at least 50,000 s.

| seeds | at their own length | played longer |
| --- | --- | --- |
| 5000000077, 7500000457, 10023100162 | pass | pass |
| 5000000311, 10031000055, 10500100534, 10900001066 | have the symptom | pass |
| 10900001030 | only still owes something | passes |
| 5052001919 | has the symptom | has it still |

So all but one are only slow, which the known issues list under modems, metered radios and sleep. In the last, the source has had `overdue` and `in_doubt`. Its messages were accepted within a minute of their post's lost disk, and took over 20 minutes to cross two hops at 3 kbit/s and 1%.
That is the listed doubt about a message that is newer than a lost disk. No seed had a message that went unreported for good, so the separate entry was removed. Nothing was mended.
