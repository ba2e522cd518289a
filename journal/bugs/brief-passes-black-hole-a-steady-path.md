# Brief passes held up a steady path

- **Found by** the tester of the fixes to links, a model.
- **How it showed.** A drone that had a steady path of two hops also passed the post five times for 3 s. Its readings then waited 52 s, where 0.3.0
  took 7 s.
- **Cause.** The fix in flapping-transfer-restarts.md kept the dead meeting for 48 s, and routes led into it. It counted on the 60 s that a new
  path gets, but the other path was old.
- **Fix.** The wait is 12 s at most if anyone else is heard during it.
- **Test.** `brief_passes_do_not_hold_up_a_steady_path` in crates/lab/tests/promises/stranding/flapping.rs.
- **Cost.** A node that hears others gains nothing from contacts of 2 s that are over 12 s apart, as in 0.3.0. The brief's cuts are of 2 to 5 s.
