# A second rule that came late raised no alert

**Found by** the tester of the clients and posts, a model. A post learnt two rules after a partition. Readings of 95 to 280 degrees showed only
"battery is 15".

**Cause.** An alert is known by its reading's id. The second rule's alert was dropped as a repeat, and its spell was marked as alerted.

**Fix.** The alert is raised anew with both rules' words, under a new print, so that it waits for an operator again at every post.

**Test.** `a_rule_that_comes_late_alerts_though_the_reading_has_met_another`.

**Cost.** A post of 0.5.0 goes on showing the first words.
