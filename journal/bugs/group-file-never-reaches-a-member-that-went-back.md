# A group's file never reaches a member that went back to 0.4.0

**Open.** The tester of the keys, a model, found it on real processes. The script of this name is expected to fail.

**Cause.** The member's message is a stub, which 0.4.0 refuses.

**What was tried** (`experiments/unfold-stubs.patch`). A stub now leaves free a number for each piece of its file. So a source that learns of the old release can write a plain copy under the same id, in the stub's place. With that the script is right.

**Why it lost.** One id then has two shapes, and relays keep the stub as piece one. In the patch's test the member is upgraded again before it meets its relay.
It never got the file, the source still held all 30 pieces, and the file expired on a live path. That test was not played without the patch. The patch also covers only stubs of the present start, since those of 0.5.0 left no numbers free.

A sound form must keep the object until the outcome is known, and take a receipt for either shape.
