# A caller got a broken pipe in place of its reply

- **Found by** CI, by chance, and by the tester of the core, a model, once in 6,300 cancellations.
- **How it showed.** `many_oversized_requests_at_once_are_refused_within_a_memory_cap` failed at a load near 200, and a cancellation with a body took effect with no reply.
- **Cause.** Three calls discarded an unread body, for 2 s at most. All others hung up on it at once.
- **Fix.** One layer discards whatever any call leaves unread, while the reply goes out.
- **Test.** `interface::a_caller_that_is_slow_to_send_a_body_which_is_not_needed_gets_its_reply`.
- **Cost.** A caller that announces a body and never sends it holds its connection for the 60 s that any idle one may.
