# A broker loses what it has acknowledged

Release 0.5.0 mends or replaces what follows: see [Only a consumer's word delivers](../mqtt-consumers-acknowledge.md).

- **Found by** the tester of the connectors, a model.
- **How it showed.** Of 1,500 readings that were reported `delivered`, a consumer that was away got none after mosquitto was killed, 1,000 with its
  default queue, and none if the access list let it read nothing.
- **Cause.** Mosquitto answers before it saves, and says the same of what it drops as of what it queues.
- **Fix.** For the kill. mosquitto-drops-what-it-acknowledged.md says that MQTT tells a client nothing of a broker's disk, but subscriptions are
  saved along with the queues, and the answer to an unsubscription says whether there was one. So the bridge subscribes to a new unused topic, a mark,
  ahead of each page. If the mark is gone at the next connection, the broker has gone back. Older marks, one for each 5 minutes, say how far, and the
  bridge publishes the rest again from what the node keeps for watchers.
- **Test.** In `clients/python/tests/test_mqtt_rollback.py`: `test_what_a_killed_broker_had_acknowledged…`, and
  `test_a_broker_that_was_stopped_in_good_order…` for the other side.
- **Cost.** Two packets and one more sync for each page, beside the publishing. Up to 35 subscriptions. After a kill, consumers get up to 5 minutes
  more than was lost, and 80 minutes from a broker that saves nothing. A post that restarts with a folder that it could not write repeats some too.
- **Not chosen.** A retained mark can be read without using it up. But every consumer of `TOPIC/#` would get it, and elsewhere an access list would
  forbid it. Counting a lost answer as a rollback would have a flapping link replay for ever, so a kill is missed if the link is also cut in that
  round trip.
- **Left of the kill.** What the node no longer keeps for watchers is lost, and the log counts it. That is 64 MiB at most, about 25 minutes of the
  whole fleet's readings.
- **Why the access list cannot be mended.** Take two brokers, with one absent subscriber each, that differ only in that subscriber's right to read.
  Mosquitto sends the bridge the same bytes from both, since it counts a denied subscriber as one and counts no drop. A bridge must give receipts with
  the first, and so gives them with the second.
- **Why the queue cannot.** With `$SYS` unreadable, the same argument holds. With it, the count of drops names no client. So a full queue whose
  consumer will return looks like one that was abandoned beside a live consumer, as any trial with a lasting session leaves. For the first, the bridge
  must stop or repeat until the count stands still. For the second it never does, so live consumers would lose every message to expiry, or get each
  for ever. The bridge therefore only names the setting. Only consumers' own acknowledgements would tell the two apart.
