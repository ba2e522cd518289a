# A task between two gateways misses its carrier

**Found by** a tester of the connectors' fixes, a model. A carrier spent 30 s beside one truck's gateway, and brought the other no task. Release 0.5.0 delivered it, unencrypted.

**Cause.** [The task now waits for its key](task-for-an-unannounced-gateway-travels-unencrypted.md), so the carrier takes only the question.

**Open.** Storing the key would limit the wait to the first task ever. Giving it at enrolment would end it. We tried neither.

**Test.** The script of this name, which is expected to fail.
