# An acknowledged alert was withdrawn

**Found by** the tester of the clients and connectors, a model, on real processes. Withdrawing a fire's second alert bred it.

**How it showed.** Two posts that were apart each raised an alert for one fire, and an operator acknowledged the second. When the posts met, that alert vanished at both,
with the name of the operator.

**Cause.** An alert and its acknowledgement are two facts. The first post judged the alert before the acknowledgement came, and withdrew it. The second post obeyed.

**Fix.** A post that knows an alert to be acknowledged does not obey its withdrawal, but tells of the alert again. Sending the acknowledgement first would not do, since
an operator can acknowledge while the withdrawal is on its way.

**Tests.** `a_second_alert_that_was_acknowledged_while_the_posts_were_apart_stays_on_record`, and the script of this name.

**Cost.** The first post lacks the alert until the next exchange.
