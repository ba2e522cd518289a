# A slow sensor's battery reports repeated its alert

**Found by** the tester of the posts' fixes, a model, on real processes. [Showing a second fire](second-fire-is-hidden-within-90-minutes.md) bred it.

**How it showed.** A sensor reported 95 °C every 15 minutes, and its battery in between. One fire raised twelve alerts, where 0.5.0 raises one.

**Cause.** A reading without the rule's field counted as cool, since some sensors leave the field out when all is well.

**Fix.** Such a reading now parts two hot ones only if they keep no even pace. The rule on pace existed already, for readings that may have gone to another post.
A cool value always parts them.

**Tests.** `a_slow_sensor_that_also_reports_its_battery_raises_one_alert_for_one_fire`, which was an expected failure, and the script of this name. The model in
the test of shuffled arrivals has the new rule, and still demands exactly one alert for each fire.

**Cost.** The second hot reading raises an alert, which the third withdraws. Three fires count as one if they are evenly spaced within a tenth, at most 90 minutes
apart, the middle one has a single reading, and the sensor gives no cool value between them. 0.5.0 counts those as one too.

**What cannot be mended.** Hot, no field, hot is the same record for one fire with a battery report and for two fires at a sensor that leaves the field out.
A post must answer both alike. It raises the second alert, since a hidden fire is worse than a repeated one.

**Wrong guess.** A cool reading could have lengthened a run too, which would keep fewer runs. But then only its time would part two fires, and a
reading that is dated back would hide the second.
