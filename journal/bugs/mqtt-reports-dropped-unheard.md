# The bridge threw away reports that nobody had subscribed to

**Found by** the tester of the connectors, a model.

**How it showed.** A late consumer got a waiting reading, but never heard that its task had expired.

**Cause.** Everything without a class counted as droppable.

**Fix.** Reports wait, unless `may_drop` has `report`. `skipped` notices wait too, in the post's folder, and are dropped once a later
message has had a subscriber and they still have none. I first left them in the inbox, for later tasks to pass. But the inbox gives late
entries a page of their own, so a consumer of tasks alone stopped at the first gap.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_report_and_the_notice…` and `test_a_consumer_of_tasks_alone…`.

**Cost.** Where nobody wants reports, they stay in the node until `may_drop` says so. `status` asks for that.
