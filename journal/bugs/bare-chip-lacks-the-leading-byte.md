# A leaf on a bare chip lacked the drivers' leading byte

**Found by** the reviewer of 0.7.0, a model, by reading.

**How it showed.** It has not been run. Nodes on an SX1262, an RNode or MeshCore drop the first byte of each frame, so they would have understood nothing from such a leaf.

**Cause.** Only the drivers knew of that byte.

**Fix.** The leaf has a module `lora` beside `kiss`, and two calls for C. The manual says when to use them.

**Test.** `leaves::trials::a_leaf_on_a_bare_chip_frames_its_datagrams_as_the_drivers_do`. No chip has been tried.

**Cost.** None.
