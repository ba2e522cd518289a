# A new post paged fires that had been acknowledged a season before

- **Found by** the tester of peaks and limits, a model.
- **How it showed.** After 20,420 acknowledged alerts, a new post showed each quiet sensor's last alert as waiting, for good.
- **Cause.** Each node's latest alert is kept, but only the newest 20,000 acknowledgements were.
- **Fix.** An acknowledgement does not count against that bound while its alert is kept. A post writes those that it had dropped again at its next
  start.
- **Test.** `a_new_post_is_told_of_an_acknowledgement_that_a_seasons_others_have_followed`.
- **Cost.** Up to one more small fact for each alert that is kept.
