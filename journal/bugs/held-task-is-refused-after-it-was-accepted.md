# A held task is refused after it was accepted

**Found by** the tester of the core, a model.

**How it showed.** A post with a store of 300 kB accepted a task of 30 kB that was to follow a file to three members. Release 0.5.0 then refused all three as `too_large`. Once the node kept such tasks, they stayed `held` instead.

**Cause.** All the members that were due went as one group, which must fit in the store together.

**Fix.** After a refusal that names no member, the node tries half of them, and so on down to one. The rest stay due for the next second. Refusing the order at once was not chosen, since members usually fall due one by one. A full store now costs up to 14 tries a second for each order, where it cost one. If the first members are away, the rest wait until those copies leave the store.

**Test.** The script of this name, in `tests/bugs/scripts/groups/`.
