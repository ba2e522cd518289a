# An MQTT acceptance was lost if the broker died while the node was accepting

**Found by.** CI. `test_an_acceptance_waits_for_the_subscription_that_a_kill_has_taken` failed once there, and in 1 of
48 runs alone.

**How it showed.** A task was sent and its reply never came. 60 more runs of 0.5.0 all passed, so the cause was found by
reading.

**Cause.** The bridge was at fault. A request was submitted inside the connection's future. If the connection ended
after the node had the task and before its answer, the acceptance was never kept, and a killed broker does not repeat
the request. The test kills the broker as soon as the task is listed.

**Fix.** A task of its own submits the request and keeps the acceptance. The next connection waits for it before it
lists what is owed.

**Test.** `test_an_acceptance_comes_though_the_broker_is_killed_while_the_node_is_accepting` cuts the link in that
window, and fails on 0.5.0.

**What failed.** The first version stalled for good behind a broker that hangs up on each reply: every connection began
with an owed acceptance, and died before it acknowledged a request. While replies are refused, the repeats now wait a
second, and for the request in hand.

**Cost.** A reply comes twice a little more often. If the post dies in the same window as the broker, the publisher must
still ask again.

**A second cause, and a wrong guess.** With that mended, the test failed again, and its log had "left a publication".
A probe had come between the post's subscription and its claim, so the post listened on `reply` itself for 5 s, and the
broker's save had that subscription. The repeated acceptance therefore had a subscriber, and passed for heard. This is
most likely what failed in CI. Acceptances now go again only once the post has unsubscribed. The test's case
`post_hears_replies` forces that timing.
