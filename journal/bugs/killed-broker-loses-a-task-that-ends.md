# A killed broker loses a task that ends before it is back

Release 0.5.0 mends or replaces what follows: see [Only a consumer's word delivers](../mqtt-consumers-acknowledge.md).

- **Found by** the developer of the replay, a model, by reading.
- **How it shows.** A task is `delivered` while its consumer is away. Mosquitto is killed, and is off until the lifetime is over. The consumer never gets the task.
- **Cause.** The broker answers before it saves, and no task may be published late.
- **Why it cannot be mended.** Take two runs that differ only in whether the consumer was there, and ran the task, before the kill. A broker tells a publisher nothing of its subscribers'
  acknowledgements, so the bridge sees the same bytes in both. Whatever it does next is wrong in one. Publishing starts a task after its lifetime. A failed result or a `skipped` notice is false
  of one that ran, and has it issued again. Only a receipt that waits for the save is right in both. MQTT gives no sign of a save, so that is 80 minutes, and nearly every task would be `overdue` first.
- **With the copies lost too,** the task is on no disk. The broker's was never written, and the node let go at the acknowledgement. To hold that back is the same wait.
- **Test.** `tests/bugs/scripts/connectors/killed-broker-loses-a-task.py`, with `HOW=late` and `HOW=folder`, expected to fail.
