# A clean restart of the post refused an MQTT task

**Found by** the tester of the clients and connectors, a model. With one publisher at 50 tasks a second, 13 of 20 restarts by SIGTERM refused a task as `in_doubt`, and later ones passed it. No kill did.

**Cause.** The bridge runs on for a moment after its node has stopped. A request that could not be booked was saved as *unbooked*, which the next start had to refuse.

**Fix.** Nothing is unbooked any more. The bridge asks until the node answers, and the request stays with the broker meanwhile. An order that cannot be booked for a cause of its own is refused with that cause, and crosses no fence.

**Test.** The script of this name. It costs nothing.
