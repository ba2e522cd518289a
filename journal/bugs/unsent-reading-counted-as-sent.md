# A reading that had never been on air counted as sent

- **Found by** the study of late second copies, a model.
- **How it showed.** Seed 12100000045 with no duty cycle had a late second copy at 11 of 20 timings. A backlog that was only queued for a new next hop got no mirror.
- **Cause.** A reading was taken for sent if it was older than the moment at which a lane was last empty. `review_exposure` had the same test, and there any parent's lane would do.
  So a source could go on accepting readings while those that waited had gone nowhere.
- **Fix.** Each exchange notes which pieces were written to its lane, and both places ask it which of those have left. One timing of the 20 is still late, for an alert.
- **Test.** `test_a_reading_that_only_waits_in_the_lane_of_a_new_next_hop_gets_its_mirror_at_most_timings`. No test shows the twin by itself.
- **Cost.** Two sets of ranges for each exchange on a modem. A source that is falling behind may refuse as `rate_limited` sooner.
