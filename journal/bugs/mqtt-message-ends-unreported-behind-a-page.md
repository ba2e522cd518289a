# A message that ended behind 500 unanswered ones was not reported

**Found by** a developer of the bridge, a model. Its source heard only `overdue` until those before it had gone.

**Cause.** Only a page says that a message has ended, and a page begins at the head of the inbox.

**The first fix was wrong.** The bridge timed each message that it offered before its turn. The tester of the core, a model, found that this missed a cancellation, a restart and a message with an `age_s`.
It also published as `skipped` an alert for any post that another post had delivered, since it never asked the node.

**Fix.** The timers are gone. While its inbox is not drained, the bridge asks the node every 5 s for the entries that a page would show as skipped (`ListEnded`). It puts their notices by, and acknowledges them as skipped.

**Rejected.** Going by the age that a watch shows. That can be a relay's word alone, and could end a live alert.

**Tests.** `test_an_alert_that_ends_unanswered_behind_unanswered_readings_is_reported_in_doubt[600]`, `apps/mqtt-end-behind-a-page-is-still-unreported.py` and `apps/mqtt-calls-a-delivered-alert-skipped.py`.

**Cost.** The node goes through the index of its inbox for each answer. That was not measured.
