# An alert for any post stays at a post with no consumer

Found by the tester of the applications, a model.

**How it showed.** A bridge dropped readings and kept an alert, which expired although another post was reading.

**Cause.** Any acknowledgement counted as progress.

**Fix.** Progress is judged for each class. [The account](../posts-that-cannot-deliver.md) has the options and the costs.

**Test.** `an_alert_leaves_a_post_whose_application_takes_only_readings`.
