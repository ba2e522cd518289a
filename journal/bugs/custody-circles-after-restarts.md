# Two sensors passed custody back and forth after restarts

**Found by** the tester of the fixes to links, a model. With the post away, two sensors were restarted in turn. They then handed 20 readings and a file to each other without pause, at 93 kB a second. Nothing was lost.

**Cause.** [The fix for chains](chain-that-is-never-whole.md) sends messages back the way that the post's news came. A restarted sensor forgets its news, and hears it again from the neighbour that it had told. Each was then the other's way to the post.

**Fix.** News shows the way only during the meeting in which it came (`relay/seclusion.rs`). A restart ends every meeting, so each step leads to a node that still has fresher news.

**Test.** `chains::messages_lie_still_on_a_cut_chain_whose_sensors_have_restarted`, in `crates/lab/tests/promises/stranding`.

**Cost.** A message that misses that meeting waits for the next one that brings fresher news. We did not measure that wait.

**Not built.** A ban on handing a piece back would miss a ring of three. A hello's monotonic clock cannot show a restart, since it runs from the machine's boot.
