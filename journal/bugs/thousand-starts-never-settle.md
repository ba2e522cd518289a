# The expired readings of 2,000 starts were not settled in an hour

- **Found by** the fault search, seed 71031325.
- **How it showed.** Over three hops at 20 kbit/s, half of them had no final report 66 minutes after the mesh had healed.
- **Cause.** Each start has its own question, and 32 may be open. An answer is larger than its question, so answers queued for longer than the 10 s after which a question is repeated.
  Each repeat added another answer to the queue.
- **Fix.** An answer puts off the repeat of the questions that were sent after its own (`await_later_answers` in `outbox/awaited.rs`). The seed now settles, with 4.6 MB on air where 10.2 MB did not suffice.
- **Test.** `questions_are_not_repeated_while_their_answers_queue_on_a_slow_path` in `crates/lab/tests/promises/many_starts.rs`.
- **Cost.** A question that its destination had no room to answer is repeated up to 20 s after the last earlier answer.
- **Still open.** Each start still makes its own offers, so hundreds of them keep the air busy while their destination is full (seed 860015503).
