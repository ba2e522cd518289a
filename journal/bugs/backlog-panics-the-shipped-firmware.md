# A backlog made the shipped firmware panic

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** With 540 readings and alerts waiting, the firmware for the Cortex-M4 ran out of its 40 KiB of heap at each meeting.

**Cause.** Each lane was filled for its turn and a further burst, beside all that was in flight, in a buffer that doubles. A run of alerts was counted without their signatures.

**Fix.** A leaf's lane holds 2 KiB and one record. The script then passed with the same 40 KiB, at a peak of 35 kB. Twelve posts need more, so the manual now states a bound, `HEAP_BYTES`, to which the firmware and the search are held.

**Test.** `tests/firmware/test_leaf.py` drains a full store under QEMU. The script of this name.

**Cost.** The bound is 64 KiB of heap and 24 KiB of stack, where the manual had said to allow 64 kB in all. A leaf's turns are at most about nine frames, in place of twelve.
