# An upgraded post sent a task after its lifetime

**Found by** the tester of the operator's tools, a model. A task that 0.5.0 had held ran at 81 s of its 45, after a post with no battery clock was off
for the upgrade.

**Cause.** The folder gave the node what was left by the post's clock, which lacked the time off.

**Fix.** The post hands over an order only once its time off is known, and takes off what its clock has left out.

**Test.** The script of this name.

**Cost.** Such an order waits until a neighbour has confirmed the time. A second restart before that loses the correction.
