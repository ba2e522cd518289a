# A broker that was killed in the middle of a file left a gap in it

- **Found by** the tester of the connectors, and by the developer of the replay's last fix, both models.
- **How it showed.** The consumer had only the parts from after the kill, and the source heard `delivered`.
- **Cause.** The bridge went on from the offset that the broker had acknowledged, and the replay knew only whole messages.
- **Fix.** Each [checkpoint](killed-broker-loses-what-the-node-let-go.md) has the offsets too.
- **Test.** `test_a_file_is_whole_though…` in `clients/python/tests/test_mqtt_rollback.py`.
