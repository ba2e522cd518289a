# One unwanted message held up every receipt behind it

**Found by** the bridge's author, a model.

**How it showed.** Messages that a subscriber had were reported `in_doubt` if they outlived the wait. A topic that the access list forbade
stopped the whole inbox.

**Cause.** A position acknowledges all before it, and the inbox had no other way.

**Fix.** The node takes `AcknowledgeAhead` for single messages, from the post in its own process. The inbox already passed over entries that
were acknowledged in part, but a page's worth of them hid all that followed; now the position moves on. A forbidden topic rests for 5 s
while others go on, since mosquitto hangs up on each refusal.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_an_alert_behind_a_topic…` and `test_more_than_a_page…`. In `test_mqtt.py` two
tests demanded the old outcome, and now demand `delivered`.

**Left.** Only a read keeps the order of tasks, so they pass no more than a page of 500 that waits. So do reports.
