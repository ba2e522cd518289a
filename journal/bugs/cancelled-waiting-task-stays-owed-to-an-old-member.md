# A post owed word of a cancelled waiting task to an old member for the task's whole lifetime

**Found by** the tester of the fixes to keys, a model, when the audit's upgrade ended with a control message still owed.

**Cause.** The node tells each member when a waiting task is called off, so that no restore can run it. A node of 0.5.0 keeps a control message that it does not know, and gives no receipt until it is upgraded.

**Fix.** `CallOff` has one of the retired tags of 0.2.0, which releases 0.3.0 to 0.5.0 sign for unread. A zero after the tag tells it from what 0.2.0 wrote there.

**Tests.** `earlier_releases_sign_for_word_that_an_errand_is_called_off`, and the script of this name against a real 0.5.0.

**Cost.** A member that is upgraded afterwards neither bars the errand nor answers for it, so a task that was cancelled after a restart of the post stays `overdue` for that member.
