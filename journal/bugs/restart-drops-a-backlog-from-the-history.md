# A stop dropped a backlog from the history

**Found by** the tester of the clients and posts, a model. With a store of 4 MB, 527 of 5,000 delivered readings reached the history.

**Cause.** An acknowledgement waited only for the batch in memory, and the node then deleted what it could not keep.

**Fix.** It waits for the write too, if the batch is large for the store or the store is half full. That also covers a crash.

**Test.** The script of this name.

**Cost.** Such an acknowledgement waits for a commit of the history, up to half a second. A slower write can still be lost.
