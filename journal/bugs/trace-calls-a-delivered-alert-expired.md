# One post traced as expired an alert that another had delivered

**Found by** the tester of the operator's tools, a model. `trace` said "not delivered, and never will be" in 40% of random runs with two posts.

**Cause.** It gave this post's own ledger as the fate of a message for any post.

**Fix.** Such a post now says `unknown`, and points to the source, which alone hears every post.

**Test.** `a_post_that_never_had_it_does_not_trace_it_as_expired`, in `crates/node/src/tests/any_post.rs`.

**Cost.** None.
