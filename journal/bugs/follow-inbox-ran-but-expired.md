# `expired` for a task that was running under `follow_inbox`

Found by the tester of the clients, a model, with real processes.

**How it showed.** A device lost its power and its node's disk while its program was busy with a task. The issuer heard `expired`, and the console said that the task never ran. 0.3.0 said `in_doubt`.

**Cause.** An entry entered the record only once it was handled, so that a crash would bring it again. The record meanwhile claimed to have missed nothing, and the node took the task for one that it had never served.
[The same fault in the MQTT bridge](mqtt-expired-as-the-disk-is-lost.md) had been mended for the bridge alone. We had missed its twins.

**Fix.** The record's HTTP form has the bridge's `unsure`. Both clients, and so `recv`, save a page's messages there before they hand it over. An id leaves once it is in `had`.

**Twins.** The gateway saves its record before each commit of its spool, and the runner example before it starts a task. Neither had the gap.

**Test.** `clients/python/tests/test_record.py`: `test_a_task_that_was_in_hand_when_its_disk_was_lost…`, for the Python client and for `recv`. Both fail on the build before.

**Cost.** One more sync of the record for each page that has messages. A node of 0.3.0 refuses a record with `unsure`, so upgrade a node no later than its clients.

**What it broke.** The tester of this fix, a model, froze the record's disk for 12 s, and a task of 4 s started after that. The new sync came after the check of the page's age.
Both clients now check after it. The test is `test_a_task_that_ends_while_the_record_is_saved…`, which failed without that; the Rust client was tried only with the tester's script.
