# Open: `trace` asks for a task to be settled that has been

Found by the tester of the final code, a model, with real processes.

**How it showed.** An issuer and its device both lost their disks, and a mirror brought the task. The application said that it lacked it. The task did not run, and the device's `trace` still said that it waited for the application.

**Cause.** A task in doubt runs only once its issuer confirms it, which this one cannot. `state_of_held` in `inspect.rs` has one wording for every doubt.

**Fix.** None was tried, for lack of time. `trace` could name the issuer once the ledger has the task as lacked.

**Test.** `tests/bugs/scripts/order/settled-task-still-asks-to-be-settled.py`, which is expected to fail.

**Cost.** None.
