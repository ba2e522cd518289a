# A history that hung held up alerts and tasks

This was a regression of the fix in [application-overtakes-the-history.md](application-overtakes-the-history.md), and was never released.

- **Found by** the tester of the post's fixes, a model.
- **How it showed.** Writes to the history hung while readings came. The MQTT bridge published one alert and one task, and none of the next nine of each in 70 s.
  An application got them up to 10 s late, and their sources got no receipts. Release 0.7.0 took a second for each.
- **Cause.** An acknowledgement was let past the history only for an alert or task that had not been handed out yet. So the acknowledgement of the last
  ones waited for good. The bridge reads ahead, so it waited for a call that only a later read could have freed.
- **Fix.** An alert or task counts until it is acknowledged. Once the history has a fault, nothing urgent waits for it at all.
- **Test.** `test_alerts_get_their_receipts_one_after_another_while_the_history_hangs` in `tests/post/test_slow_history.py`.
- **Cost.** While an alert or task is unacknowledged, the history is waited for as in 0.7.0, and can miss readings that the node cannot keep for it.
