# Behind 500 waiting messages, one that ended at a bridge was reported late

- **Found by** the tester of the connectors, a model.
- **How it showed.** 600 readings had no subscriber. The source of one more heard `overdue`, and no `expired` until those had gone.
- **Cause.** The search for what can pass has it served, and the bridge disclaimed only what was in its first page.
- **Fix.** It also disclaims what that search finds ended, by the same rule.
- **Test.** `test_what_ends_behind_a_page…` in `clients/python/tests/test_mqtt_faults.py`. The tester's script passed too.
- **Cost.** One call for each look that finds any.
- **Left.** A cancelled message still gets its report only in its turn. By reading, so does one that ends behind 256 at a gateway.
