# A reading got no second disk beside a clean link

**Found** by the fault search. A drone had one neighbour behind 60% loss and one on a clean link, and lost its disk 50 s after accepting two readings.

**Cause.** It was not traced frame by frame. It fits the cause of [hung-truck-disk-prevents-any-mirror](hung-truck-disk-prevents-any-mirror.md): the lossy neighbour was the chosen mirror, and its wait never ran out.

**Fix.** That bug's fix. Of 30 timings, 0.3.0 fails two and now none does.

**Test.** Case 11 in `crates/lab/tests/promises/found.rs`, in 20 timings.

**Cost.** None of its own.
