# The feed to TAK started over after each cut

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** Over a link that was cut every 3 s, 728 markers came in a minute, and 64 of 120 alerts had none.

**Cause.** Each connection forgot what had been sent, and began in the same order.

**Fix.** A new connection keeps the times of sending. Alerts go by turns: the most urgent, and the longest unsent.

**Test.** `short_connections_carry_every_alert_and_each_has_the_latest`.

**Rejected.** With the longest unsent always first, one node's flood would hold up another's fire that a cut had lost.

**Cost.** After a cut, the most urgent alerts have half of the turns.
