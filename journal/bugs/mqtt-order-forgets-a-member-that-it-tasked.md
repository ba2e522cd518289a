# An MQTT order forgot a member that it had tasked

**Found by** the tester of the clients and connectors, a model. The post crashed during an order's wait, and its next start sent the tasks. The group lost a member before the broker repeated the request. Cancelling the order then left that member's task to run.

**Cause.** The folder kept the order's bookings, but not its members. The order itself existed only once the broker had repeated it.

**Fix.** The folder keeps the members too, and a start makes the order as soon as it has sent the tasks. So the order can also be seen and cancelled while the broker is down.

**Test.** The script of this name. It costs the members' numbers in the folder, for one round trip.
