# MQTT reports waited behind more than 500 that nobody wanted

- **Found by** the developer of the connectors' fixes, a model, by reading.
- **How it showed.** With a subscriber for one node's reports, none came behind 1,200 for another.
- **Cause.** Only the first page was offered.
- **Fix.** While that is stuck, the bridge watches the rest of the log. A report never passes an earlier one on the same message.
- **Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_report_passes_any_number…`.
- **Cost.** What has passed is remembered in memory, and published again after a restart.
