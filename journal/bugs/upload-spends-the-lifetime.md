# A file's lifetime ran while it was uploaded

**Found by** the tester of task order, a model.

**Showed as** a file that was accepted, and `overdue` a millisecond later. Its upload had taken longer than its lifetime.

**Cause.** Every piece had the stamp of the moment when the upload began.

**Fix.** The last piece is stamped at acceptance, and the source counts all of a message's pieces from that one, also after a restart.

**Test.** `stale_entries::the_lifetime_of_an_upload_begins_when_it_is_accepted`. It costs nothing.
