# A leaf skipped MQTT tasks that had never run

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** Of five tasks that were booked again, a leaf ran one and skipped the rest.

**Cause.** It looked a first booking up among all that had arrived, which includes all below the floor, and so the lapsed bookings. It also took every task of a post that had lost its disk for a repeat.

**Fix.** A booking is spent only if its name is remembered or its own task had a turn. A lost start counts only at a leaf that has been erased too, as on a node.

**Test.** `leaves::trials::tasks_that_are_booked_again_run_once`, and the script of this name.

**Cost.** None.
