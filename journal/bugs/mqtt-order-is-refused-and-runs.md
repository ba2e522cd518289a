# An order over MQTT was refused, and ran

**Found by** the tester of [the tasks that a start sends](mqtt-tasks-are-accepted-and-skipped-after-a-crash.md), a model. The post crashed during an order's wait, and its group was deleted before the broker came back. The reply was `unknown_group`, and the drone had the task. Before that change it did not.

**Cause.** A start sends the members' tasks without the order, and the broker's repeat is judged afresh.

**Fix.** An order that is refused while an earlier try's bookings are still kept is refused as `in_doubt`.

**Test.** `test_an_order_that_a_start_has_sent_is_not_refused_because_its_group_is_gone`.

**Cost.** An order that was only booked over HTTP, and is then published without its bookings and refused, is `in_doubt` too.

**Left, by reading.** If the post's `topic` is changed at that very restart, the repeat is refused as `bad_request` before it gets here. A member that has left the group meanwhile has the task, and is not listed in the order.
