# The wait for the broker stalled a backlog on rumqttd

**Found by** the developer of [that wait](../mqtt-crash-or-copy.md), a model, on trying a second broker. At most 20 of 600 tasks were answered.

**Cause.** With 100 publications unacknowledged, rumqttd 0.20 answers nothing. The post acknowledged nothing until it had an answer.

**Fix.** After each second of such a wait, with 64 or more requests queued, the post saves the oldest in its folder and acknowledges it early. A later connection or start answers it first.

**Rejected.** Sending without the answer, which would let a copy send the task again.

**Test.** `test_a_backlog_is_sent_though_the_broker_answers_nothing_until_a_request_is_acknowledged`. On rumqttd, all 600 then ran in order.

**Cost.** A second for each batch on such a broker. If the folder is lost just then, that request gets no reply.

**Left open.** A post that is killed in such a backlog gets no answer from rumqttd after its restart, with or without the wait. Acknowledging its own claim early too did not help. It was [mended later](bridge-stalls-on-rumqttd-after-a-kill.md).
