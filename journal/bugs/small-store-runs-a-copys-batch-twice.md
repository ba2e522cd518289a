# A small device ran a restored post's whole batch twice

**Found by** the tester of the last check, a model, on real processes. [Bounding the notes of errands](errands-fill-a-small-store.md) bred it.

**How it showed.** A post was copied with 64 overtaken MQTT tasks booked, sent them, and was restored. A device with a store of 128 kB ran all 64 twice.

**Cause.** The bound went by the store's capacity, which is four fifths of its size, so the device kept 52 notes. Each twin that ran then pushed out the note that would have barred the next.

**Fix.** A device keeps at least 64, which is a batch.

**Test.** The script of this name.

**Cost.** The smallest store can give 6 kB to these notes, in place of 3.6. A copy that is older than a device's last 64 such tasks can still repeat them, as the manual says.

**Later.** [Ranges](../errands-as-ranges.md) replaced the bound. The tester of this fix, a model, ran one more overtaken task before the restore, and all 64 ran twice again (`one-later-task-repeats-a-whole-batch.py`). The fix moved the edge and left the chain
of evictions. Keeping the notes that a run of twins is about to need is untried. 60e85672 passes this script, and repeated tasks in a simpler case.
