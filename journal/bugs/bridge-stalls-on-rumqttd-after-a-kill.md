# The bridge stalled on rumqttd after a kill

**Found by** the developer of [the early acknowledgements](fence-stalls-on-a-broker-with-a-full-window.md), a model. On rumqttd 0.20.0, 26 of 400 requests were answered.

**Cause.** A trace of the packets showed it. That broker ignores an unsubscription in a resumed session, so the post goes on hearing its own replies. After a kill they led the full window, and the post acknowledged early only if the oldest publication was a request. The earlier guess, the claim, was only a twin.

**Fix.** It also acknowledges a reply early, or its own claim if that changes nothing. Neither ends a batch any more.

**Test.** `test_a_restart_goes_on_though_the_broker_answers_nothing…`, on a disguised mosquitto. On the real broker all 400 ran in order, in 14 s.

**Cost.** A second for each question to such a broker. A reply that is lost in a crash just then can add an `in_doubt` for a request from before the claim.

**Left, by reading.** A post that has yet to hear its first claim, or that hears a rival's, acknowledges nothing early.
