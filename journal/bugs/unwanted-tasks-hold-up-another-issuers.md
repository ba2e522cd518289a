# 500 unwanted tasks held up another issuer's at the MQTT bridge

- **Found by** the tester of the connectors' fixes, a model, by reading.
- **How it showed.** A consumer wanted one issuer's tasks. One of them never came, behind 600 from another issuer.
- **Cause.** The list of tasks in turn had one limit for all issuers.
- **Fix.** The limit is for each issuer.
- **Test.** `test_a_task_passes_any_number_of_another_issuers…` in `clients/python/tests/test_mqtt_faults.py`.
- **Cost.** A page of memory for each issuer with tasks waiting.
