# A link that passed answers but no data held up tasks

**Found by** the tester of the core, a model, on real processes.

**Showed as** 57 of 72 tasks that came 120 s late beside a sound path, once a relay's link began to lose every datagram over 80 bytes.

**Cause.** Probes were still answered, so the meeting never ended. The route moved, but the relay kept the one task that it had begun to send, and later tasks waited for that.

**Fix.** A meeting ends when the oldest byte of a lane has been lost 16 times, and 20 s later has still not arrived. The time starts again while the radio is congested, since a full queue drops long frames too.
It goes by the lane and not by frames, because a short frame with later bytes can arrive while the lane stays blocked.

**Test.** `cuts::a_meeting_ends_if_its_link_passes_answers_but_no_data`, which failed before.

**Cost.** Such a link no longer carries records that fit in a very short frame. They would have waited behind the first longer one.
