# A device that restarted between a carrier's visits never ran a replaced post's tasks

**Found by** the tester of the core, a model.

**Showed as** five round trips with a new question each time, and no task run.

**Cause.** A word that was given to a lost disk proves nothing, so a device took an answer only to a question of its present start.

**Fix.** It takes an answer to any of the 24 starts that its inbox remembers, if it has noted no loss since. A position that then shows the disk to be old drops the answer, as it did before.

**Test.** `lost_tasks::a_device_that_restarts_between_a_carriers_visits_takes_its_replaced_issuers_word`.

**Cost.** None. A device that restarts more than 22 times in each round trip still needs a connected path.
