# The manual said that an MQTT order's key lasts for an hour

**Found by** the tester of the clients and connectors, a model. An order was published again under its key after two hours. The reply was the old order, and nothing was sent.

**Cause.** The manual's sentence on keys covered both messages and orders. But a key names its order for as long as the post lists that, by every way of sending one. Operators look it up, repeat it and cancel it by that name.

**What changed.** Only the manual. If the key were freed, a repeat that is meant to reach the members that were refused would task all the others again.
