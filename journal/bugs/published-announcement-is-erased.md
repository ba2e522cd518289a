# A published decree was erased once a small neighbour had it in memory

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A newcomer was announced at itself, on an island of sensors of 128 kB that already carried 20 decrees. After restarts no node had
  the announcement, and the post never took the newcomer's readings.
- **Cause.** A node let go of what was published at it once a neighbour's digest was the same as its own. A digest tells what a node has in memory,
  and a small store keeps only its share of that.
- **Fix.** Only a post or a carrier counts as having taken them.
- **Test.** `published_decrees_outlive_restarts_among_small_sensors`, in `crates/node/src/tests/decrees.rs`.
- **Cost.** A sensor keeps what was published at it until it meets a post or a carrier. That is bounded, and leaves room for its messages. A carrier
  whose store is under 8 kB for each of the fleet's decrees can still lose one at a restart.
