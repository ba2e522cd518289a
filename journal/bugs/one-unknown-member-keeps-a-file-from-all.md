# One unknown member keeps a file from all

**Found by** a tester of the fixes to orders, a model.

**How it showed.** A post's list had a sensor whose announcement was not yet published. A file for `role:sensor` was refused for every member, where 0.5.0 refused it only for that one.

**Cause.** The new refusal `awaiting_key` comes before `unknown_node`, and was not among those that are blamed on single members.

**Fix.** It is now among them, and a post says `unknown_node`, as 0.5.0 did. The others are sent the file. The tester of the keys found this too, and mended it.

**Test.** The script of this name, in `tests/bugs/scripts/groups/`.
