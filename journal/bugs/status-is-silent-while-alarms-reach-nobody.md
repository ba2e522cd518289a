# `status` showed no fault while MQTT alarms reached nobody

- **Found by** the tester of paging, a model.
- **How it showed.** With no subscriber, or one that never answered, there was no fault after a minute.
- **Cause.** Only an outlet's own failure began a fault, and the broker had refused nothing.
- **Fix.** The fault comes from the queue: any alarm that has been due for 30 s, and whose alert is not acknowledged.
- **Test.** `each_fire_is_paged_under_one_id_until_it_is_acknowledged_or_a_fault_is_shown`, and the script.
- **Cost.** A post with a bridge and no pager shows the fault until each alert is acknowledged.
