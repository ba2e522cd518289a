# Open: behind 500 waiting messages, one that ends at a bridge is reported late

- **Found by** the tester of the connectors, a model.
- **How it shows.** 600 readings have no subscriber. The source of one more hears `overdue`, and no `expired` until those have gone.
- **Cause.** The search for what can pass has it served, and the bridge disclaims only what is in its first page.
- **Fix.** None has been tried. The search would have to show what has ended, for the bridge to disclaim it and acknowledge it by id.
- **Test.** `tests/bugs/scripts/connectors/mqtt-backlog-holds-back-expiry-reports.py`, expected to fail.
