# A save in the middle of a page hid a kill of the broker

- **Found by** the developer of the replay's last fix, a model, by reading.
- **How it showed.** The broker saved just before a task, took it, and was killed. The task was `delivered`, and never reached its consumer.
- **Cause.** The mark went ahead of its page, so the broker could have the mark and not the page. With a short `autosave_interval` that is likely.
- **Fix.** [Marks follow what they stand for](killed-broker-loses-what-the-node-let-go.md).
- **Test.** `test_what_came_between_a_save_and_a_kill…` in `clients/python/tests/test_mqtt_rollback.py`.
