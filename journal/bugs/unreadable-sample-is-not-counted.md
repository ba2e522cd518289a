# A sample that a rule could not read was not counted

**Found by** the second tester of the posts' fixes, a model. `t=20` and `t=95C` in one reading passed for cool.

**Cause.** The post looked for unread mentions of a field only if it had read no value for it. The same held for a reading that is longer than the post reads.

**Fix.** A reading is cool only if every place that names the field has been read. If one sample meets the rule, the alert is raised and nothing is counted.

**Rejected.** Counting every mention would flag each reading such as `{"t": 20, "kind": "t", "units": {"t": "C"}}`. So beside a value that was read, the word counts
only where it stands as a name, and not as part of another field's.

**Tests.** `a_sample_that_cannot_be_read_is_counted_beside_one_that_can` and `so_is_one_in_cbor_or_beyond_what_the_post_reads`.

**Cost.** Each rule searches the text of each cool reading once.
