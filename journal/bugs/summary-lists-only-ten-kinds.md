# Bad pages take a message without a report, if its source holds over ten kinds

**Cause.** The summary had a fixed length, and left out what did not fit.

**Fix.** [It grows](../summary-that-grows.md).

**Test.** `what_bad_pages_take_of_many_different_messages_is_reported`, and `damage_to_the_whole_log_leaves_just_the_open_messages_of_any_mix_to_be_reported`.
