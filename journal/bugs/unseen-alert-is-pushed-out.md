# The post forgot an unseen alert while it kept acknowledged ones

Found by the tester of the clients and connectors, a model, by reading.

**How it showed.** With 4,000 acknowledged alerts of one node, and 7,000 new ones of another, 1,000 of the new were gone.

**Cause.** At 10,000 alerts the node with the most lost its oldest, whether or not anybody had seen it.

**Fix.** The oldest acknowledged alert goes first, unless it is its node's latest. The first fix lacked that exception, and its tester, a model, saw noise take an acknowledged fire off the map.

**Test.** `crates/post/src/picture/alerts.rs`: `no_alert_is_pushed_out_unseen…`. It failed without the fix.

**Cost.** A full list is searched for each new alert.
