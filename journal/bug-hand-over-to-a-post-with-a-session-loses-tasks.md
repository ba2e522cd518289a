# Open: an MQTT hand-over loses tasks if the new post has used the broker before

- **Found by** the tester of the last fixes, a model.
- **How it showed.** 7 of 100 tasks that were published during the hand-over were neither run nor answered.
- **Cause.** The fix in bug-hand-over-loses-tasks.md subscribes before it claims only in a new session, or after the topic was ceded.
- **Fix.** None yet. A session with no row for this topic could be treated like a new one, but a post from 0.3.0 has no row and does have a queue.
- **Test.** Its script in tests/bugs/scripts/connectors, which is expected to fail.
- **Cost.** None.
