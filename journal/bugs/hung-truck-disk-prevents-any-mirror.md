# A truck whose disk hung kept a sensor from making any mirror

**Found** by the tester of custody, a model. Ten readings burnt 70 s after they were accepted, beside a sound neighbour.

**Cause.** The truck was chosen as the mirror but never asked, because the same pieces were open to it for custody. So its 10 s never began. And any answer ended that wait, even one that only asked for pieces, which needs no disk.

**Fix.** The wait begins when the mirror is chosen, and an answer that only asks for pieces does not end it.

**Test.** `a_neighbour_whose_disk_hangs_is_passed_over`, in `crates/lab/tests/promises/custody/second_copies.rs`.

**Cost.** A mirror that takes over 10 s to sign for anything may get a rival.

`status` still shows no fault on the node whose disk hangs.
