# A live task is given up if a later one is retried just before it

**[Mended in part](later-retry-gives-up-an-earlier-task.md), and the rest is a limit.** The audit on modems showed it in CI, at seed 205. It also showed in one of four runs of 0.5.0.

**How it showed.** A post lost its disk. Two of its senders then retried a task each for one device, the later task half a second before the earlier. The earlier was accepted, skipped and truly reported `expired`, with an hour to live.

**Cause.** `place_retry` gives up a task that a later one of its flow has passed at the issuer, even if the later one has not run.

**Test.** `one_that_is_retried_after_a_later_one_has_left_never_runs_and_is_reported_expired`. The audit excuses this case.
