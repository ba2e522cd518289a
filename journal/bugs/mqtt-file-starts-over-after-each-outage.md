# A file started over after each long outage of the broker

**Found by.** The tester of the applications, a model.

**How it showed.** A file that needed two contacts, 75 s apart, was never delivered.

**Cause.** The sweep of an absent consumer's timers also dropped the acknowledged ranges.

**Fix.** The sweep keeps an item that has acknowledged parts.

**Test.** `a_file_goes_on_from_its_acknowledged_parts_after_a_long_outage` in `mqtt/acks.rs`.

**Cost.** One timer stays for each begun file. The ranges are still not stored, so a restart of the post begins the file
again.
