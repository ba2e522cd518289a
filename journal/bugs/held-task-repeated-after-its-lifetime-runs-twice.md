# A waiting task that was repeated after its lifetime ran twice

**Found by** the fault search, in seed 1999701705, the only failure among 5,000 unused drills.

**How it showed.** At 42 s a file and a task, each of 60 s, are ordered, and the task runs. At 104 s the post is rolled back to before the order. Both commands are repeated, and the task runs again.

**Cause.** The restored post takes the repeat for a new order. The member still had the errand's note, but heeded it only for the task's lifetime.

**Fix.** A task that waited for a file is barred for as long as the member has the note, unless the first one expired unread. An application's own errands are as before, since the manual lets it use a key again.

**A wrong guess.** This was left open at first, because a member seemed unable to tell a repeat from a new order under an old key. It need not. A post that has lost nothing takes the same key, text and lifetime for a repeat
through its next 1,000 orders, so the member now does only what the post would have done.

**Tests.** `it_does_not_run_again_if_a_restored_post_is_given_the_order_after_its_lifetime`, which failed before, and the two after it in `crates/lab/tests/promises/held_tasks.rs`.

**Cost.** A post that has forgotten an order cannot have the same text run again under the same two keys for up to seven days. It is shown as `in_doubt`.

**What no design can mend.** The member keeps 32 ended errands, for seven days. Once it has dropped the note, or lost its disk, and the post has no trace either, every node is in the state in which the order was never given. A first order must run there.
