# The verdict gave a file any time at all

- **Found by** the review of the limits, a model.
- **How it showed.** `run` and `sim` said that every promise was kept however late a file came.
- **Cause.** The check of the 30 s left out files, and messages that take 3 s on every radio.
- **Fix.** `check/load.rs`. Such a message gets the 30 s and eight times what the slowest radio needs, at 30% loss, for every message that is under
  way until then. Four hops can take turns on one channel, and each may also make a second copy.
- **Test.** `a_file_gets_30_s_and_the_time_to_carry_what_is_under_way`, in `tests/checker.rs`.
- **Cost.** None in the product.

A record does not show which messages shared a path, so all count. In a mesh whose whole traffic exceeds an eighth of its slowest radio, that still
leaves a file no limit. The reference judge holds files to no time either.
