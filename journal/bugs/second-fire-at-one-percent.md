# At a duty cycle of 1%, two fires minutes apart lost readings

- **Found by** the study of late second copies, a model.
- **How it showed.** A relay with the other copy burnt, and the source burnt 200 s later. 38 of 40 timings lost a reading, though the source's savings were full.
- **Cause.** Checks on the other disk got a sixteenth of the earnings, even while full savings were throwing those away.
- **Fix.** The share holds only as far as the savings are spent. None of the 40 timings loses now.
- **What failed.** The first version looked only at the asker's savings. A mirror with nothing else to do then probed a source that was saving up for its reading, and the answers
  took a third of its earnings. Case 5000400683 failed at 13 of 20 timings. So the share still holds for 15 minutes after the peer's calls have shown that it is short of airtime.
- **Test.** `test_a_source_at_one_percent_copies_its_readings_again_before_a_second_fire` and `a_check_on_a_peer_does_not_wait_for_airtime_while_the_savings_are_full`.
- **Cost.** A knock and its answer each minute, for each partner that holds a copy. A peer that is short of airtime and makes no calls pays for those answers.
