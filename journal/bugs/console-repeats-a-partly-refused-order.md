# The console promised to retry only the refused members, and tasked all

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** After "Send again to retry only those" and one other task, the resend was a new order, and a member ran it twice.
- **Cause.** Only the very next Send completes an order, so that the same words can be given again as a new one. The page did not say so.
- **Fix.** It now says so.
- **Test.** `test_a_late_retry_of_refused_members_does_not_say_that_nothing_was_sent` reads those words.
- **Cost.** None.

Keeping the try for longer brings back [the order that could not be given again](console-drops-an-order-given-again.md). The page cannot tell
which the operator means.
