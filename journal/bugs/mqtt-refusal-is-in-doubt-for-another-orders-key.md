# A mistyped MQTT order was refused as `in_doubt`

**Found by** the tester of the clients and connectors, a model. The order "burn 2" had bookings, and the order "burn" named an unknown group.

**Cause.** Any refusal of an order became `in_doubt` if some booking's key began with the order's.

**Fix.** A start now [makes the order itself](mqtt-order-forgets-a-member-that-it-tasked.md), so a group that has gone no longer matters. Only `too_many_orders` can still follow tasks that were sent, and only that is turned into `in_doubt`.

**Test.** The script of this name. It costs nothing.
