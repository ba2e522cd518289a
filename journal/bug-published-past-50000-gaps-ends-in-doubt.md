# Open: beyond 50,000 gaps, what a bridge has published ends in doubt

- **Found by** the tester of the last fixes, a model.
- **How it showed.** Readings that nobody subscribed to lay between 51,000 messages that somebody did. Twelve alerts were then published in time, and
  reported `overdue` and `in_doubt`.
- **Cause.** Acknowledging by id is refused beyond 50,000 gaps, so that a ledger fits in one record. The count is over all flows, and the bridge does
  not try again. Without that bound, about 522,000 gaps failed the store, which is worse.
- **Fix.** None has been tried. Counting each flow by itself would put it off; ledgers of several records would end it.
- **Test.** `readers::ahead::any_number_of_entries_may_wait_between_those_that_are_acknowledged`, which is expected to fail.
- **Cost.** None.
