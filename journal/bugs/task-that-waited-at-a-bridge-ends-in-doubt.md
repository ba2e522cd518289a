# A task that waited at the MQTT bridge ended in doubt

- **Found by** the tester of the connectors, a model.
- **How it showed.** Nobody had subscribed, so nobody had the task. At the end of its lifetime its issuer heard `in_doubt`.
- **Cause.** The bridge must read a message to offer it, and the node never calls expired what it has served.
- **Fix.** The owner can *disclaim* entries that have come back as skipped (`inbox/disclaim.rs`), and they expire. So do those that were cancelled. The bridge does so
  unless a publication of the message had a subscriber or no answer.
- **Test.** `clients/python/tests/test_mqtt_expiry.py`, and `served::a_late_task_expires_if…` in the lab.
- **Cost.** One call and a sync for each page that has skipped entries. No format changes.
- **Left.** The node takes an owner's word only for what no other reader and no earlier start was served. So a message that waits through a restart
  still ends `in_doubt`. The post's folder could say more, but it may be an old copy or have failed to save, and a false `expired` is far worse.
  [An attempt at the gateway](task-that-waited-at-a-gateway-ends-in-doubt.md) gave just that.
