# A post with a console never started on a blank card

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** It exited at once, at every start, saying that its folder would count as lost in 15 s.

**Cause.** The 15 s are counted in memory, and the post looked only once.

**Fix.** It waits them out.

**Test.** `crates/cli/tests/node/procedures.rs`: `a_post_with_a_console_starts_on_a_blank_card`.

**Cost.** It gives no status during those 15 s.
