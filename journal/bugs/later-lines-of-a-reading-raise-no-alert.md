# Only the first sample of a reading was judged

**Found by** the tester of the clients and posts, a model. `temp_c=20` and `temp_c=95` on two lines raised no alert, and were not counted.

**Cause.** Only the first value of a name and the first JSON object were read. Any field with the same last name hid an unreadable one.

**Fix.** Rules judge every value of every object. A field is unreadable if it is named more often than it was read.

**Test.** `every_value_in_a_batch_of_samples_is_judged`.

**Cost.** The history still keeps only the first value, since a reading has one date.
