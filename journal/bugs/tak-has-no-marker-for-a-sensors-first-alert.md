# A ground sensor's alert had no place if its first fix came later

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** TAK had the sensor and no alert, and the console said "position not known" for good.
- **Cause.** An alert took no fix from after it, even of a node that does not move.
- **Fix.** Such a node's alert takes its first fix, however late.
- **Test.** `an_alert_of_a_node_that_does_not_move_takes_its_first_fix_however_late`, in `crates/post/src/picture/alerts.rs`.
- **Cost.** None.
