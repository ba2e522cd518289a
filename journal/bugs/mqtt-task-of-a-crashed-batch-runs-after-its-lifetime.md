# A task of a crashed batch ran after its lifetime, behind a newer one

**Found by** the tester of the clients and connectors, a model.

**Cause.** A start left out a booked task whose lifetime had ended, but kept its booking. The broker's repeat then sent it with a whole new lifetime.

**Fix.** The start offers it with no lifetime, which the node takes only as a repeat. If the node refuses it, the broker's repeat is refused as `in_doubt`. A plain refusal could be untrue, since the start may be a copy.

**Bred.** The start first forgot the booking too. If the task had run, and the node had lost its disk, the publisher's own repeat then got a new id and ran again. The tester of this fix, a model, found that
(`outlived-task-runs-twice-after-a-lost-disk.py`). The booking now stays.

**Test.** The script of this name. It costs nothing.
