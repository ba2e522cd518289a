# Two sensors passed the same messages to and fro for ever

**Found by** the fault search, in seed 860000415.

**Showed as** a mesh that never fell quiet: two sensors lifted the same pieces to each other, 90 kB a minute each, for a post that had burnt.

**Cause.** A hello waited six seconds for a slow radio. The age that it gave for the post's news was by then six seconds short, which is more than the five allowed for an echo.
So the sensor that had first told that news took its neighbour for its informant, and each was the other's way to the post.

**Fix.** A node adds the time for which a hello was held up to the ages in it. It knows that from the sender's clock in this hello and the one before.

**Test.** `stranding::chains::news_that_was_held_up_does_not_make_two_sensors_pass_messages_to_and_fro`.

**Cost.** None.
