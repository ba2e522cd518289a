# A restart between two reads left tasks in doubt, despite a whole record

**Found by** a second reader of the fixes for lost disks, a model.

**How it showed.** A restored node was given the position from before the restore, restarted, and was given it again. It answered `follows_on: false`, so the client gave up all that its record covered.

**Cause.** Only memory knew that no other position had come in between.

**Fix.** The inbox's marks say so, in one last byte that is there only while it is true. They are the note that holds the acknowledgements, so the two cannot disagree after a crash.

**Test.** `a_lost_disks_position_still_follows_on_after_a_restart`, which was expected to fail. It clears the memory, and does not restart a real node.

**Cost.** The marks are written once more after a loss. Store version 5 has the new byte, and earlier marks read as before.
