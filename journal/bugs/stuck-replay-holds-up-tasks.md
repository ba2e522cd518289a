# A replayed reading that nobody wanted held up every task

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** Somebody had looked at the readings and left. After a kill of the broker, a new task waited until it expired.
- **Cause.** The replay stayed at its first page with something unwanted, and no task might pass a replay, which could hold an earlier one.
- **Fix.** The replay sweeps the whole log and leaves what cannot go for the next sweep. Between sweeps it knows which issuers still have a task to be
  replayed, and all other tasks pass. The same goes for reports, and for whatever lay behind the stuck page.
- **Not chosen.** Giving up on what nobody wants. A broker that went back may have lost the subscription too, and its consumer would then lose what
  was `delivered`.
- **Test.** `test_readings_that_nobody_wants_again…` in `clients/python/tests/test_mqtt_rollback.py`.
- **Cost.** While something waits, the bridge spends up to a tenth of its time reading what the node keeps.
