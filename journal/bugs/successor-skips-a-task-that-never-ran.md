# A successor skipped a task that never ran

**Found by** the tester of the operator's tools, a model. After a replacement and a restart of the post, a repeated order gave the successor its file,
and its task ended `in_doubt`.

**Cause.** Only a file that was older than the lost disk counted as first handed over since then.

**Fix.** The condition is removed, so a newer file counts too.

**Test.** `it_runs_on_a_member_whose_disk_is_newer_than_the_order_and_older_than_its_file`.

**Cost.** A member writes one small note for each file from a post.
