# A cut hid a kill of the broker

- **Found by** the developer of the replay and the tester of the connectors' fixes, both models, by reading.
- **How it showed.** The broker was killed, and its answer about the mark was lost in a cut. A task that was `delivered` never reached its consumer.
- **Cause.** The question uses the mark up, and a lost answer counted as no rollback.
- **Fix.** Only a mark that the broker shows counts, [as described here](killed-broker-loses-what-the-node-let-go.md). The fear had been that a
  flapping link would then replay 5 minutes at each lost answer. But the three newest checkpoints are a wave apart, and each connection adds one.
  The marks of the sending side had the same fault, which could hide an old folder. They are now three alike, and any one will do.
- **Test.** `test_a_kill_is_noticed_though_the_brokers_answers…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Cost.** A lost answer can repeat the last wave. After a kill, the bridge asks about up to 16 marks, one in each round trip.
