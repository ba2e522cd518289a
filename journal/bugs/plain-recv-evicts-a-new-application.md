# A plain `recv` took the inbox from a new application

**Found by** the tester of the clients, a model.

**Showed as** a task runner that died with `not_owner`, while `recv` acknowledged its task.

**Cause.** A read with no name and no position was taken for a mere look, and left a stand-in as the owner, even while it waited.

**Fix.** Such a read becomes the owner if it waits, or if there are entries to give it.

**Test.** `positions::a_nameless_first_read_that_waits_or_is_given_entries_replaces_a_stand_in`.

**Cost.** After a `curl` of an inbox that has entries, a plain `recv` only watches, until it is given `--take-over`.
