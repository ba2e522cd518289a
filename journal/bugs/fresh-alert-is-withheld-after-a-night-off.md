# A leaf withheld a fresh alert after a night off

**Found by** the tester of the leaves, a model, on real processes.

**How it showed.** A leaf that had been off for longer than a lifetime took an alert, was reset, and then called it expired.

**Cause.** The clock put the whole time off after the message.

**Fix.** The clock's mend for nodes with no battery covers it. The leaf now sends and holds back by `Clock::age_since_accepted`, as a node does.

**Test.** `leaves::trials::a_fresh_alert_is_sent_after_a_night_off_and_a_reset`, and the script of this name.

**Cost.** Such a message goes with a guessed age.
