# A task whose cancellation came too late is left out of an MQTT replay

- **Found by** the tester of the last fixes, a model.
- **How it showed.** Tasks were cancelled just after they were sent, their consumer was away, and the broker was killed. In two runs, 3 and 5 that
  were reported `delivered` never reached the consumer, and later ones did.
- **Cause.** Likely, and not confirmed: the cancellation ends the kept copy's lifetime, so `check_with_the_node` in `replay.rs` takes it for gone.
- **Fix.** **Still open; none was tried.**
- **Test.** `tests/bugs/scripts/connectors/replay-leaves-out-a-task-cancelled-too-late.py`, expected to fail.
- **Cost.** None.
