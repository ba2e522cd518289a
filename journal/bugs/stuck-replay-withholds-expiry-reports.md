# A replay that waited for a subscriber withheld expiry reports

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** A killed broker forgot the subscriber to files. Later messages that ended at the bridge got no final report, and what passed
  filled the store.
- **Cause.** During a replay the bridge never read the inbox in turn, so its position stood still.
- **Fix.** Once a sweep is past alerts, tasks and reports, it takes turns with the ordinary reading. The publisher itself holds back the lines in
  which the replay has left something, which replaces two filters. New tasks no longer wait for replayed readings either.
- **Test.** `test_a_replay_that_waits_for_a_subscriber…` in `clients/python/tests/test_mqtt_rollback.py`.
