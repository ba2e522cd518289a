# An acknowledgement at 61 degrees covered the same fire at 340

- **Found by** the developer who mended [its twin](acknowledgement-covers-an-unseen-alert.md), a model. The tester of paging read that only a rule's
  first condition ranked alerts.
- **How it showed.** A spell had one alert, with the first value that met the rule. Once that was acknowledged, nothing told of the fire's growth.
- **Cause.** Nothing compared a later reading with what the operator had been shown.
- **Fix.** A reading raises a new alert if, by any condition, it is twice as far beyond the limit as each alert of its spell, and worse by at least
  the limit's own size, or half of that for `<`. Doubling alone would give eight alerts from 61 to 340. To wait for an acknowledgement would miss a
  sensor that burns before it comes. A milder alert that still waits gives way.
- **Test.** `an_acknowledgement_does_not_cover_a_fire_that_grows_far_worse` and `a_fire_that_grows_by_a_rules_second_condition_…`.
- **Cost.** Under `temp_c > 60`, a fire that climbs evenly from 61 to 340 pages four times. A post of 0.7.0 shows these alerts, and raises none of
  them itself.
