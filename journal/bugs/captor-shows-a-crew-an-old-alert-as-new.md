# A captor could show a crew an old alert as new, or under another id

Found by a model that read the journal.

**How it showed.** A captor passed a truck a real alert of two hours ago, and the truck listed it as just raised. By reading, under the id of the source's next alert it also kept that one off the truck's console.

**Cause.** The age came from the relays. The age from before acceptance, and the id, were not signed.

**Fix.** The signed uptime now also holds the prior age, and says whether another clock had agreed with the source's date (`keyring/src/alerts.rs`). To 0.5.0 it is still just a number. If the truck's date is confirmed too, the alert is shown as old as its date says, but is never taken off the list for that. An alert whose id is taken by other words gets a made-up id on the console (`post/src/heard.rs`).

**Tests.** `a_captor_cannot_show_one_as_younger_than_it_is`, `one_wrong_clock_does_not_make_a_fresh_alert_look_old_to_a_crew` and `an_old_alert_under_the_id_of_a_new_one_does_not_hide_it`.

**Cost.** One to three bytes for each alert. An island whose clocks all agree on a date that is behind has its alerts shown as too old.

**Still open.** The id is not signed, since that takes a signature for each post (../alerts-for-crews.md). With no confirmed date, as from 0.5.0 or in an alert for a device, the relays' word stands.

No fix is possible where the source or the truck has no confirmed date. An alert that a captor has held for two hours then has the same bytes as one just raised on a clock that is two hours behind, and the source is out of reach.
