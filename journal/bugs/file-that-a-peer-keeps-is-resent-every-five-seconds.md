# A file that a peer kept was sent again every 5 s

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** A file of 1 MB for an absent party crossed seven times a minute for good, and nothing was logged.
- **Cause.** Only "not acceptable" had a back-off and a warning.
- **Fix.** The wait doubles from 5 s to a minute, and a new session ends it. The fifth refusal is logged.
- **Test.** `refusals::what_is_refused_again_and_again_is_offered_once_a_minute_and_in_each_new_session`, and
  `apps/file-that-a-peer-keeps-is-resent-every-five-seconds.py`.
- **Cost.** After a long refusal, the acknowledgement, and so `delivered` and any later task, can come a minute late in place of 5 s.
