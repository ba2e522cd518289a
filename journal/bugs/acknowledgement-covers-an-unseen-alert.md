# An acknowledgement covered an alert that its maker had not seen

**Found by** a tester, a model. It is the twin of [the withdrawal of an acknowledged alert](acknowledged-alert-is-withdrawn.md).

**How it showed.** An alert at 61 was acknowledged at one post, and a post that was cut off raised one at 340. After they joined, both listed only the first.

**Cause.** Of one fire's alerts the least id stayed, whatever it said and whoever had acknowledged it. And a rule's alert was named by its reading alone, so
an acknowledgement for one rule also covered another post's alert for another rule.

**Fix.** An alert gives way only to one that is at least as far beyond the rule and still waits. The post that is told of the withdrawal checks the same, and
otherwise tells of the alert again. An answer's acknowledgements are merged before its alerts. A rule's alert has its words in its print.

**Rejected.** Never to withdraw is simpler, but a fire in a backlog would keep several alerts, and a reading for all posts one for each post. To keep the least id, and
withdraw only milder ones, would leave two alerts in the usual case, where the fresh and hotter reading comes first.

**Tests.** `no_acknowledgement_covers_what_its_maker_was_not_shown`, `an_alert_that_waits_does_not_give_way_to_one_that_was_acknowledged_elsewhere` and
`nor_does_one_about_another_rule_that_the_same_reading_met`.

**A twin.** A post could withdraw an alert before it heard that the graver one was acknowledged elsewhere, and no other post might have it. The post now keeps what it
withdraws, and brings it back if the acknowledgement is the earlier. See `an_alert_comes_back_if_…` and `after_an_acknowledgement_no_alert_…`.

**Limits.** The two moments are compared by ages, which can be a few seconds out. A fire that grows
from 61 to 340 at one post still has one alert. A post of 0.6.0 goes on withdrawing by id. On real processes, it withdrew its own alert at 340 before the upgraded post had heard of that. An upgraded post that has the alert keeps it.
