# The upgrade from 0.2.0 turns `expired` into `in_doubt` for unread tasks

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** Tasks waited unread under 0.2.0, the device was upgraded, and their lifetime ended. Their issuer heard `in_doubt`, though they had never been served.

**Cause.** 0.2.0 wrote nothing when it served an entry, so `inbox/served.rs` takes every entry of a log that had a reader for served.

**Not fixed, and no fix is possible.** Take two runs of 0.2.0. In one, the application never asks for the page. In the other, it gets the page, starts the task, and dies before it saves a position. Both leave the same disk, and both applications present the same position afterwards. `expired` is false in the second, so `in_doubt` is the only report that is true in both.

To get `expired`, let applications empty their inboxes before an upgrade from 0.2.0. Stores of 0.3.0 have the mark, and are not affected.
