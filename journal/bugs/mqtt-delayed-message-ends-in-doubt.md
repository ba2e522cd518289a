# A delayed message that nobody subscribed to ended in doubt

**Found by.** The tester of the applications, a model.

**How it showed.** A reading that was over 2 s on its way ended `in_doubt` at a bridge that never had a subscriber.

**Cause.** The node could not prove its end, so a read withdrew it with no notice, as one that may have been handed on.
The bridge disclaimed only on a notice.

**Fix.** Before each page the bridge disclaims the unpublished messages that are at their end. The node withdraws those
whose end is unproven as if it had never served them, and the source's question ends them.

**Test.** `test_a_message_that_was_long_on_its_way_and_that_nobody_subscribes_to_expires`.

**Cost.** One more call to the node for each page, while such a message is within 10 s of its end.

**Left open.** The answer is still `in_doubt`, which is safe, if the message ends between the disclaimer and the read,
and for a task whose date cannot prove its end.
