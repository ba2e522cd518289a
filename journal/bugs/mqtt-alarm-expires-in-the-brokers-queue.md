# An alarm expired in the broker's queue, unread

- **Found by** the reviewer of outside assumptions, a model.
- **How it showed.** With `may_drop = ["alarm"]`, a pager that was away for 310 s got nothing.
- **Cause.** Every alarm had an expiry of 300 s, which is meant for those that are published again.
- **Fix.** One that is published only once has none.
- **Test.** `test_an_alarm_that_is_published_only_once_…`.
- **Cost.** The broker keeps them for a session that never comes back, up to its own limit.
