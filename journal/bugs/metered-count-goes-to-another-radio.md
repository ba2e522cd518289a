# One metered radio's count went to another

**Found by** the tester of the operator's tools, a model. An operator took a spent radio out of the settings. The unused one beside it then had nothing left for a day, and an alert did not leave.
Adding a radio whose name sorts first gave the spent one a new allowance. 0.5.0 does the same.

**Cause.** The note on disk named its radio by its place among those that have an allowance.

**Fix.** The note holds a hash of the radio's name, in the same field. A note of 0.5.0 is matched by place once, and is written again under the name with the next datagram or the next chores.

**Test.** `test_a_count_stays_with_its_radio_when_it_is_renamed_or_another_is_removed_or_added`, on real processes, since simulated radios have no names. Both its cases failed before.

**Cost.** A radio that was renamed began a new allowance, [until that was mended too](renamed-radio-starts-afresh.md).
An operator who changes the radios in the very start that upgrades the node still meets the bug.
