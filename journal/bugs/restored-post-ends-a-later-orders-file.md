# A restored post had every node delete a file that a later order still needed

**Found by** the tester of the core, a model. One file went in two orders, the post's disk was restored from between them, and the first order was
cancelled. The second order's members waited until it expired.

**Cause.** Both orders had one charter, and the restored post ended it with the last stub that it knew of.

**Fix.** A stub outweighs the end of a charter. A node that keeps a stub keeps the object and goes on supplying it, so the issuer gets both back and
signs a new charter.

**Test.** `a_restored_issuer_does_not_end_the_file_of_an_order_that_it_has_forgotten`, in `crates/node/src/tests/objects.rs`, which failed before the
fix.

**Cost.** A mirror frees a cancelled file when it lets go of the stubs, which can be later than the charter's end.
