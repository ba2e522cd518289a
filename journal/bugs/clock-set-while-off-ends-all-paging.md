# A clock that leapt by a week ended all paging

- **Found by** the tester of paging, a model.
- **How it showed.** A post whose date was set during a reboot dropped each waiting alarm and reminder for good.
- **Cause.** An alarm was given up after a week, by a time off that nothing had confirmed.
- **Fix.** No time ends an alarm whose alert is not acknowledged.
- **Test.** `a_clock_that_leaps_ends_no_alarm_and_no_reminder`.
- **Cost.** An alert that nobody acknowledges is reminded of weekly, for as long as the post keeps it.
