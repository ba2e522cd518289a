# A leaf told only one post what it held back

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** Two posts each had a task held back, and only one listed it.

**Cause.** The inbox had one question, one answer and one naming for all issuers.

**Fix.** Each issuer has its own. The search with twelve posts then showed that their held tasks pushed each other out of memory and were sent again for ever. A held task now gives up its body instead. An answer no longer counts once the horizon has risen.

**Test.** `leaves::trials::each_post_is_told_which_of_its_tasks_an_erased_leaf_holds_back`, and the script of this name.

**Cost.** A task that has lost its body is sent once more.
