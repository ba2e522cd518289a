# A task is refused after a file that took many starts

**Found by** the fault search, in 4 of the first 4,000 drills with files.

**How it showed.** A post crashed over eight times between booking a file and recording it. It then refused every task that was to wait for that file, as if it had lost its disk.

**Cause.** The post remembered only the starts that had sent a file, and the node remembers only its last eight.

**Fix.** The post also keeps its disk's last 256 starts. My first guess was that the drills' post did not ask about its start as a real one does. That was true, and mending it changed none of the four.

**Test.** The drills in `a_file_that_took_many_starts_can_be_waited_for`, in `crates/lab/tests/promises/held_tasks.rs`.

## It came back

Seed 1999500987 showed the same after more than eight starts in which the folder never got to save. The node had by then forgotten the last start that the folder knew.
It now stores its last answer (`outbox/starts.rs`), so the chain cannot break. That costs a post one small note at each start. The seed is in the same test.
