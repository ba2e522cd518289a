# A new order was called a repeat

**Found by** the tester of the console, a model.

**How it showed.** The post was killed between an order's booking and its submission. The next Send was the first to reach
the node, but the page called it a repeat, and advised sending again for a new task.

**Cause.** The page took its own earlier try for proof that the post had had the order.

**Fix.** The post's reply says whether the node had taken any member's message before, as the reply to a single task does.
Asking whether the post knows the order would not do, since it writes an order down before it submits it.
A post that has been replaced cannot tell, so for no repeat the page says only that the order goes once, and gives no advice.

**Test.** `test_an_order_whose_first_try_never_reached_the_node_is_no_repeat`, and the test after it.
