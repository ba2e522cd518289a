# Three fixes of the rules hid fires and repeated alerts

**Found by** the tester of the rules' fixes, a model, on real processes.

| how it showed | bred by | cause | fix |
| --- | --- | --- | --- |
| Four fires left one alert, when the cool readings went to another post in CBOR. | [battery reports](battery-reports-repeat-an-alert.md) | A reading that another post could not tell in full passed for one without the field. | It counts as cool again. |
| `t=95,5\|96,5` was only counted. | [later samples](rule-is-silent-on-a-later-sample.md) | The bar spoilt the whole value. | The first sample is judged, and the rest counted. |
| One fire raised twelve alerts, hours after one reading for another post. | [second fires](joined-posts-hide-a-second-fire.md) | The pace was off for a day, wherever that reading lay. | It is off only up to 90 minutes after that reading was taken. |
| Each restart after a battery report added an alert, and one after another post's cool reading hid a fire. | older | A reading that came in order and met no rule was not saved. | It is saved if it lies within 90 minutes of a hot one. |

**Tests.** Two rows of `a_unit_or_an_exponent_does_not_cut_a_number_off_at_its_comma`, `but_a_reading_for_another_post_hours_before_a_fire_does_not_repeat_its_alert`,
`a_restart_after_each_battery_report_repeats_no_alert`, and the scripts `cool-cbor-at-another-post-parts-no-fires` and `restart-forgets-another-posts-cool-reading`.

**Cost.** For 90 minutes after a fire, each reading of that node rewrites one row for the rule.

**Wrong guess.** I had reasoned that an unsaved reading could only repeat an alert. That holds for a post's own readings, whose numbers leave a gap, and not for another's.
