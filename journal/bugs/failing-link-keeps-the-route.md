# A link that passes answers but no data holds up tasks

**Found by** the tester of the core, a model, on real processes.

**Showed as** 57 of 72 tasks that came 120 s late beside a sound path, once a relay's link began to lose every datagram over 80 bytes.

**Cause.** Probes were still answered, so the meeting never ended. The route moved, but the relay kept the one task that it had begun to send, and later tasks waited for that.

It ended when the post suspected the relay, after two minutes.

**What failed.** Both tries are in `experiments/end-a-blocked-meeting.patch`.

1. End a meeting once the oldest byte of a lane has been lost 16 times, and has not arrived 20 s later. No task was late then. But a tester of the fixes, a model, blocked one direction of a sole link.
   No hello could cross in the next meeting, so the sound direction stopped too: 11 of 35 tasks came, where all had before. A stall is worse than two minutes, so we undid it.
2. End it only if the router can do without that neighbour. That mended the sole link, but 56 of 70 tasks were late again. Our guess is that the relay is never told of the post's other way.

3. Have the relay take back what waits on a poor link, once its route has left that link. That mends readings, but no task.
   A trace bore out the guess above: the post's route moved within half a second, and the relay's never did.

**Fix.** We kept the third try, and the meeting stays. For tasks and alerts, a node whose route has left a successor also sends
again what that successor took, after 12 s with no signed word. Both rules hold only on IP radios.

**Cost.** A task can cross twice if its route moves while it is held up.

**Tests.** `a_relay_keeps_nothing_for_a_link_that_passes_only_short_frames` in the node's tests fails without either rule.
`tests/bugs/scripts/links/failing-link-keeps-the-route.py` plays the case on real processes.
