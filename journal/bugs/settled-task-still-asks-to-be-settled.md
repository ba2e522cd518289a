# `trace` asked for a task to be settled that had been

Found by the tester of the final code, a model, with real processes.

**How it showed.** An issuer and its device both lost their disks, and a mirror brought the task. The application said that it lacked it. The task did not run, and the device's `trace` still said that it waited for the application.

**Cause.** A task in doubt runs only once its issuer confirms it, which this one cannot, so the issuer asks for a cancellation. The device had one wording for every doubt.

**Fix.** A task that the application lacks is said to wait for its turn and its issuer's word, or for a cancellation.

**Test.** `crates/lab/tests/promises/holdups.rs`: `a_task_that_is_settled_but_lacks_its_issuers_word…`. The tester's script failed before and passes now.

**Cost.** None.

**Left.** The tester of this fix, a model, saw the old wording once at the issuer, for a settled task behind an unsettled one.

**0.5.0.** The issuer cannot know whether a doubt has been settled, so every node but the destination now says only where the task waits (`an_issuer_does_not_ask_for_a_task_to_be_settled_that_has_been`).
