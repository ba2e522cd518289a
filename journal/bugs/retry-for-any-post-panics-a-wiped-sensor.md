# A retry for any post panicked a sensor that had lost its disk

Found by the tester of the store, a model, with real processes.

**How it showed.** A sensor had the joint key from a decree, which went with its disk. Each retry under a booking then killed it.

**Cause.** Only a new message was checked for the key. A booking names its destination itself.

**Fix.** The check of messages-for-a-new-device-travel-unencrypted.md covers every message. Its twin was a retry for `best_post`, which the wiped sensor refused for good as `wrong_booking` if that post had come by announcement. Both refusals may now be retried.

**Test.** `crates/node/src/tests/late_announcements.rs`: `a_wiped_sensor_puts_off_a_retry_until_it_has_its_destinations_key_again`.

**Cost.** A booking for a device that is misused for `best_post` after a restart is put off, and no longer refused for good.
