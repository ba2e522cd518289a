# The tasks of many posts never ran on a leaf

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** Twelve posts each sent one task, and four or five were held until they expired.

**Cause.** All issuers shared six ledgers and one horizon, which rose to the present when the seventh came.

**Fix.** Each post has its own books and horizon. A start whose ledger is forgotten keeps its name, so that only its own tasks are doubted. [The decision](../leaf-books-in-parts.md) has the options.

**Test.** `leaves::trials::twelve_posts_task_a_leaf_through_their_restarts_and_rotations`, and the script of this name.

**Cost.** The format of the books has changed. Firmware of 0.7.0 takes the new ones for an erased store.
