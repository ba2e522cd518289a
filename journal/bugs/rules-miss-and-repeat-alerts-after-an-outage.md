# Rules missed and repeated alerts after an outage

**Found by:** the tester of the console, a model.

**How it showed:** Three fires in a backlog gave two alerts, and one gave four.

**Cause:** One range of time stood for all spells.

**Fix:** See [the design](../post-rules-in-any-order.md).

**Test:** `picture/rules/tests.rs`, with 1,500 shuffled histories.

**Cost and limits:** An alert can be withdrawn. Each node has up to a few kB for each rule.
