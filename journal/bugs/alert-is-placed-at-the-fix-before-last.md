# An alert stayed at the fix before the one that went just ahead of it

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** With 60 readings queued over two hops, 14 alerts of 14 stood at the fix from 10 s before.
- **Cause.** The queued fix lost more of its age than the alert, and seemed later. That was allowed for only if the alert had no place yet.
- **Fix.** A fix up to 3 s after an alert counts as before it, unless there is one from the 3 s before. The last of them wins,
  [by number](map-shows-an-older-position.md). A place that the alert gave itself stays.
- **Test.** `an_alert_is_at_the_fix_that_went_just_before_it_unless_it_gave_its_own`, in `crates/post/src/picture/alerts.rs`.
- **Cost.** An alert can be shown where its drone was 3 s later. Alerts and readings are numbered apart, so nothing orders them exactly, and a fix
  that loses more than 3 s of its age is still passed over.

My first fix let any fix from those 3 s win. On an idle link the next fix then moved the alert, which a test of the console showed.
