# A task that a gateway booked, but never submitted, ends with no word

- **Found by** the tester of the last fixes, a model.
- **How it showed.** A task went by way of a second gateway. The near node was killed between the booking and the submission, and stayed off past the
  task's lifetime. Its issuer heard only `delivered`.
- **Cause.** Since the [fix of a false failure](task-that-ran-is-reported-failed.md), `Agent::delete` takes any booking to mean that the task may
  have left, and waits for a report on a message that the node never had.
- **Fix.** If no acceptance was heard, the gateway has its node trace the message. A node that does not know it, has no unread reports and has lost
  no disk never had it, so the task fails. The last report is awaited for 30 days, and not one, since `expired` needs a path to the second gateway.
- **Not chosen.** Submitting it again with a second to live, to get a report. It could run late.
- **Test.** In `crates/gateway/tests/gateway/`: `second_gateway.rs`, `a_booked_task_fails_if…`.
- **Cost.** The result can come 30 s after the node's return. If the node lost its disk in between, nobody can tell, and there is none.
