# A live task is given up if a later one is retried just before it

**Open.** The audit on modems showed it in CI, at seed 205. It also showed in one of four runs of 0.5.0.

**How it showed.** A post lost its disk. Two of its senders then retried a task each for one device, the later task half a second before the earlier. The earlier was accepted, skipped and truly reported `expired`, with an hour to live.

**Cause.** `place_retry` gives up a task that a later one of its flow has passed at the issuer, even if the later one has not run. Nothing has been tried yet.

**Test.** The audit now gives this finding its own name, and still counts it as a broken promise. `test_the_audit_is_prompt_on_modems` is expected to fail with it or with lateness, and with nothing else.
