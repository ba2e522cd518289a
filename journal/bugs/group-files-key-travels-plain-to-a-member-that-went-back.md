# A group's file key travelled plain to a member that had gone back to 0.4.0

**Found by** the reader of the libraries, a model, as a lead. The test confirmed it.

**Cause.** A source seals its pieces again, plain, for such a member. A stub's body is the file's key, so each relay could have read the file.

**Fix.** A stub stays encrypted. That release could never use one.

**Test.** `a_files_key_is_not_sent_plain_to_a_member_that_has_gone_back`. **Cost.** None.
