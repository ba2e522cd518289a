# Each renewal began a file again

- **Found by** the tester of the fixes, a model. [An earlier fix](export-expires-after-delivered.md) caused it.
- **How it showed.** A file that needed 20 s of a lifetime of 30 s began six times in 90 s, and its end never left.
- **Cause.** A renewal, at each half lifetime, threw away the fragments, though those that the peer had were still alive.
- **Fix.** Fragments are made with one lifetime more, and the renewal waits for that long from the cut.
- **Not chosen.** Keeping fragments until their ordinary lifetime ends. The last could then leave with seconds to live, and count as passed on.
- **Wrong guess.** I first asked whether the bundle was an export after it had been stamped for its peer. By then it never looks like one.
- **Test.** In `crates/gateway/tests/gateway/exports.rs`: `a_file_that_takes_most_of_a_lifetime…`.
- **Cost.** A fragment can live for twice `export.lifetime_s`. A file that needs more than the whole lifetime still begins again each time, until that is raised.
