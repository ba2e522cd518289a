# With `may_send`, a broker that retains nothing got nothing

**Found by** the tester of the connectors, a model.

**How it showed.** The broker hung up at every connection.

**Cause.** The claim was retained although the broker had said that it could not be.

**Fix.** That counts as a refused claim, of which `status` warns. The bridge also reads the broker's reason for hanging up, which the
library could not.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_a_broker_that_retains_nothing…`.

**Cost.** None.
