# `expired` for a message that was being published as the post lost its disk

- **Found by** the developer of the connectors' fixes, a model, by reading.
- **How it showed.** The consumer had an alert. The post died before the broker's answer, and lost its data disk. The source heard `expired`.
- **Cause.** The record could say only that a message was had or skipped, and took any other for one that was never served.
- **Fix.** The bridge saves each offer before it publishes, until it has the answers. It presents those that are left as unsure. The node serves them
  again if they are alive, and otherwise ends them `in_doubt`.
- **Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_what_a_consumer_had_as_the_node…`; `records::what_a_record_is_unsure_of…`.
- **Cost.** One more sync before each page. The latest 256 unanswered offers are kept.
- **Left.** Only the bridge can say this, since the record's HTTP form is unchanged.
