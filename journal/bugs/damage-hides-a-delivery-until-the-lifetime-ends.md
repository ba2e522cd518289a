# Damage hid a delivery until the lifetime ended

**Found by** the tester of the store, a model, on real processes.

**How it showed.** A task ran while its device was cut off, and the issuer's copy went bad. After two minutes beside the device, the issuer had no report.

**Cause.** A holder asked only about the pieces that it could send, and nothing else fetches a notice.

**Fix.** Queries name damaged pieces too, and `trace` says that the message is damaged.

**Test.** `a_task_that_ran_is_reported_though_its_issuers_copy_is_damaged`.

**Cost.** A damaged message that never arrived is asked about every 40 s while it has a route, until it is retried, cancelled or over.
