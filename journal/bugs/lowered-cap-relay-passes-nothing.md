# A node over a lowered cap forwarded nothing and got no task

**Found by** the tester of the fixes to stores, a model.

**How it showed.** A truck held 500 kB for an absent post, and its cap was lowered to 256 kB. Nothing passed it in 100 s.

The cause, fix, test and cost are those of [full-disk-relay-passes-nothing](full-disk-relay-passes-nothing.md).
