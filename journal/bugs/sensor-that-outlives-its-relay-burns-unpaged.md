# A sensor that had found a way round a burnt relay burnt unpaged

- **Found by** the tester of paging, a model.
- **How it showed.** The relay's alert was acknowledged. The sensor reported by another way for three times the rule's time, then burnt, and no alert
  came.
- **Cause.** Its last health report still named the old relay, which had had its one alert.
- **Fix.** A relay is not blamed if any node behind it was heard more than half of the rule's time after the relay was. That also covers a carrier
  that left long ago.
- **Test.** `a_sensor_that_has_outlived_its_relay_has_its_own_alert`.
- **Cost.** Until a sensor that has found another way reports its new path, the others behind the burnt relay each have an alert.
