# A task that a gateway booked, but never submitted, ends with no word

- **Found by** the tester of the last fixes, a model.
- **How it showed.** A task went by way of a second gateway. The near node was killed between the booking and the submission, and stayed off past the
  task's lifetime. Its issuer heard only `delivered`.
- **Cause.** Since the [fix of a false failure](bug-task-that-ran-is-reported-failed.md), `Agent::delete` takes any booking to mean that the task may
  have left, and waits for a report on a message that the node never had.
- **Fix.** **Still open; none was tried.** That fix stays, since a false failure makes a commander send a task again, and took only a late receipt.
- **Test.** `tests/bugs/scripts/connectors/booked-task-dies-in-silence-at-a-gateway.py`, expected to fail.
- **Cost.** None.
