# TAK was told to delete the markers of true alerts

**Found by** the tester of [the deletions](tak-keeps-a-withdrawn-alerts-marker.md), a model. 334 sensors raised 10,023 alerts, and the post deleted four markers, though nothing was withdrawn. At 9,993 it had deleted none.

**Cause.** The feed took any alert that had left the table for withdrawn, unless it was its node's last. A full table forgets others too.

**Fix.** The table notes which it has withdrawn.

**Test.** `an_alert_that_a_full_table_has_forgotten_keeps_its_marker`.

**Cost.** Up to 10,000 numbers in memory.
