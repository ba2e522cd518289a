# An MQTT hand-over lost tasks if the new post had used the broker before

- **Found by** the tester of the last fixes, a model.
- **How it showed.** 7 of 100 tasks that were published during the hand-over were neither run nor answered.
- **Cause.** The fix in hand-over-loses-tasks.md subscribed before it claimed only in a new session, or after the topic was ceded.
- **Fix.** A post always subscribes before it claims. If its folder says nothing of the topic, it first looks at its session's queue. Tasks
  there show that it had the topic, as a replaced post or one from 0.3.0 may have. With none, it leaves all before its claim to the earlier post.
- **Twin.** A post that had the topic, moved to another and came back had a row, but no subscription.
- **Not chosen.** Writing a row at the upgrade would miss a replaced post, and one that is upgraded and handed a topic at one start.
- **Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_one_post_sends_each_task…`, with three more pasts. `test_a_replacement_post_answers_what_waits…`
  guards the other side.
- **Cost.** 300 ms, once. What a replaced post sees in that look counts as repeated, so it is refused as `in_doubt`.
