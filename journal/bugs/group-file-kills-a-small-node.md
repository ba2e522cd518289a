# A group's file killed a node with little memory

**Found by** the tester of limits under stress, a model. A post with 64 MiB aborted on one call with a file of 16 MiB.

**Cause.** The file is in memory as JSON, decoded, encrypted and in a commit's buffer, and four such calls could be under way whatever the memory.

**Fix.** Those calls may have an eighth of the node's budget of memory in JSON, each and all together, and at least the 4 MiB of any other call. A
longer one is refused by its length before it is read, and the others take turns.

**Test.** `groups_files_that_come_together_are_accepted_or_refused_within_a_limit_on_memory`, in `crates/cli/tests/node/memory.rs`, sends four of the
longest files at once at three sizes of memory.

**Cost.** A node needs 216 MiB to take a group's file of 16 MiB. Streaming the file would lift that, but needs a new call.
