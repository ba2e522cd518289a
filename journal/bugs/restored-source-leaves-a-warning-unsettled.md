# A restored source leaves a delivered message overdue

- **Found by** the audit, when CI began to upgrade from 0.7.0.
- **How it showed.** With `--seed=3`, sensor 7 is copied while two brief readings for any post wait at a paused post. They are delivered, and asked for no receipt. The sensor is rolled
  back, warns `overdue`, and never says more. It showed in 5 of 6 runs of this release, and in 3 of 4 in which 0.7.0 was "upgraded" to itself, so it is no regression.
- **Cause, by reading.** The source stops waiting once a post's tally says that the source has known the outcome (`Ending::Forgotten`), on the ground that its former self has reported that. But a delivery
  with no receipt is never reported. Why that tally lacked the delivery, only 14 s later, was not traced.
- **Open.** A marked `in_doubt` would end the story, but is a needless doubt where no post has lost a disk. Keeping more outcomes below the floor would only make it rarer. Neither was tried.
- **Test.** `test_the_audit_of_an_upgrade_from_the_last_release_settles_every_warning` is expected to fail in this way alone. The audit of an upgrade from 0.6.0 must pass, as before.
