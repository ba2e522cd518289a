# An `Outbox` sent a damaged message to another node

**Found by** the tester of the clients and connectors, a model. One flipped bit sent a reading for node 5 to node 4, and nothing was logged.

**Cause.** The checksum covered only the body.

**Fix.** It also covers the destination, class, lifetime and date. A booking has its own. Rows that 0.5.0 wrote have none, and are sent as before.

**Test.** `test_a_message_that_is_damaged_outside_its_body_is_not_sent`, and the tester's script.

**Cost.** A message whose date or lifetime alone is damaged is now lost too, and logged.
