# A lone post dropped the tasks that came before its first claim

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** 6 of 217 tasks got no reply at the first connection, and 142 of 211 if the link was cut just then.
- **Cause.** It left them to an earlier post, and there was none. A claim that was cleared leaves no sign of one.
- **Fix.** It also listens to the replies. What it has left, and nobody has answered within 5 s, it refuses as `in_doubt`.
- **Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_lone_post_answers…`. `test_one_post_sends_each_task…` checks that a hand-over still
  gives one reply.
- **Cost.** Those tasks are refused, and not sent. An earlier post that is slow gives a second reply. One with no key gets none.
