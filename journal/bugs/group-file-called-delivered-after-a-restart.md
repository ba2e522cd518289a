# Files that followed a group's file were called delivered, and never came

**Found by** the tester of features in combination, a model. After a member had got a group's file and its node had restarted, the post's next files
were reported `delivered` without reaching the application, and "install" ran without its file. 313 files went so in 56 runs.

**Cause.** The clients entered one number in the record for each 2 KiB of an entry. A group's file is served in place of a stub, which takes one
number, so the record also claimed the ids of the files that followed.

**Fix.** There are three parts, since the programs of a fleet are upgraded at different times. Both clients enter only a file's first number, which
also mends `recv`, the bridge and the gateway. An issuer passes over as many numbers after a stub as the file has pieces, so the old arithmetic, which
the manual prescribed, is right again in old clients and in users' own records. And a client that loads lines without the mark `exact` cuts each run
of files to its first id, and lets the record cover no time, since it cannot tell the true ids in such a run from the false.

**Tried, and wrong guesses.** Giving each entry its count of numbers would have needed a new field, and would not have helped old clients. Passing
over the numbers at once would have made an unused booking of a stub lapse after an hour, as it would no longer be the topmost; so they are passed
over only when the next number is given.

**Test.** `a_file_claims_no_later_id` and `the_files_that_a_record_of_0_5_0_may_claim_falsely_are_neither_had_nor_covered` in
`crates/client/tests/recorder.rs`, their twin in `clients/python/tests/test_record.py`, and
`no_later_file_has_an_id_that_a_record_of_0_5_0_would_claim_for_it` in `crates/node/src/tests/objects.rs`, which failed before the fix.

**Cost.** Each file is a run of its own in the record. If a node loses its disk soon after its application's upgrade, messages from before the upgrade
that the record does not list are in doubt. An old client is still at risk from an old issuer.
