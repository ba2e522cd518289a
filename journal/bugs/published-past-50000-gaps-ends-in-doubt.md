# Beyond 50,000 gaps, what a bridge had published ended in doubt

- **Found by** the tester of the last fixes, a model.
- **How it showed.** Readings that nobody subscribed to lay between 51,000 messages that somebody did. Twelve alerts were then published in time, and
  reported `overdue` and `in_doubt`.
- **Cause.** Acknowledging by id was refused beyond 50,000 gaps, so that a ledger fits in one record. But the count was over all flows, and a ledger is for one.
- **Fix.** Each flow is counted by itself. A bridge's topic is a class and a source, so it leaves or takes a flow whole, and makes no gaps in it.
- **Not chosen.** Having the bridge stop running ahead at a refusal. The answer would be true, but the alerts would not be published.
- **Test.** `readers::ahead::the_gaps_of_one_flow_do_not_count_against_another`. It replaces an expected failure that put all the gaps in one flow,
  which its neighbour requires to be refused.
- **Cost.** The note of acknowledged indexes is rewritten at each call, and can now reach 1 MB. By reading, from about 500,000 gaps it is not saved, as in a full store,
  and a later start goes by the ledgers.
