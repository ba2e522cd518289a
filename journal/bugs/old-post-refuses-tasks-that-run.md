# After a hand-over, tasks that ran were answered as refused

**Found by** the tester of the connectors, a model.

**How it showed.** The old post came back, and refused five tasks that the new post had sent.

**Cause.** Its lasting session had kept them all, and it could not tell which the new post had too.

**Fix.** It subscribes to the claim at QoS 1, so a rival's claim stands in its queue between the tasks that only it has and those that both
have. It answers the first, leaves the second, and keeps its place on disk. That also mends a twin: a post that got its topic back sent
again what the other had sent. A repeat that it has already sent gets its id, whatever has changed since.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_post_that_lost_its_topic…` and `test_a_post_that_gets_its_topic_back…`.

**Cost.** A task that is queued for a post which was outclaimed before its upgrade gets no reply, and does not run. The same went for one
that was published just after the new post's claim, until [that was mended](hand-over-loses-tasks.md).
