# A backlog of over 128 MiB stalled the MQTT bridge

**Found by** a tester of the connectors' fixes, a model. Of 900 files of 250 kB on mosquitto 2.0.11, 22 were answered in 80 s, or 75 if the post was up as they came. Release 0.5.0 took all in under 20 s.

**Cause.** That broker sends its whole backlog, and its answers are behind it. The session stopped reading once 128 MiB waited, and [the fence](../mqtt-crash-or-copy.md) sent none of that until it had an answer.

**Fix.** After 2 s without room, the session reads on and drops the later publications unacknowledged. The post answers those that it has, and connects again for the rest.

**Rejected.** Sending without the answer, which would let a copy send a task again.

**Test.** `test_a_backlog_that_is_larger_than_the_posts_room_for_it_is_sent_in_order`.

**Cost.** The rest crosses the link again, and a few replies come twice. A request at QoS 0 among the rest is lost, and gets no reply.
