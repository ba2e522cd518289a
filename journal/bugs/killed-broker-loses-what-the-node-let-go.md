# A killed broker lost what the node no longer kept

- **Found by** the developer of the replay, a model.
- **How it showed.** Of 1,000 readings that were reported `delivered` at a post with a store of 1 MB, most never reached a consumer that was away
  when mosquitto was killed.
- **Cause.** The replay read what the node keeps for watchers. That is the first thing to go when room is short, goes with the node's disk, and is
  changed by a cancellation. Nor does it say what was published, so the replay had to guess that from three other sources.
- **Fix.** Two rules replace the old replay.
  1. The bridge syncs a copy of whatever the broker takes before it acknowledges that to the node (`mqtt/copies.rs`).
  2. A mark follows every wave, and a checkpoint lists the copies that came before it. At each connection the broker has what the newest mark that it
     can show stands for, and is owed all other copies (`mqtt/checkpoints.rs`). A cut, a kill, a lost answer and a crash of the post are one case.

  A copy goes once the broker has had it for 80 minutes of the bridge's running time. A task's copy has a timer of the node's, which counts time off
  as a lifetime does.
- **Test.** `test_a_killed_broker_is_sent_more_than_the_node_keeps…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Cost.** Each message is written once more, and each page has one more sync. For the whole fleet that is about 400 MB in the post's folder. Each wave
  has two more packets, and no more round trips. A cut repeats the wave that it interrupted, so waves now shrink to 1 KiB instead of 8.
- **Not chosen.** Withholding acknowledgements until the broker has saved. MQTT gives no sign of a save, so every receipt would wait for 80 minutes.
  Stopping when the copies' disk is full would stop the one thing that can empty it.
- **Left.** A kill still loses a task whose lifetime ends before the replay, since it may not be published late, and what has no copy because the
  post's folder was lost, failed or was short of room too. After a lost node disk, a copy's time off is judged by the date.
