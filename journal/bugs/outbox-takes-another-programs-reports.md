# One outbox consumed the reports of another

**Found by** the tester of the clients and connectors, a model. An idle second `Outbox` acknowledged 20 of 20 expiry reports while their sender was
down.

**Cause.** Both read with no name, so both were the owner.

**Fix.** Each is named after its file. The first owns the reports, and the others watch them. A watcher takes over when the node refuses its messages
as `reports_unread`, so a retired program cannot block a sensor.

**Test.** The script `apps/outbox-takes-another-programs-reports`.

**Cost.** A watcher that is down misses the reports that the node no longer keeps for watchers, and hears some twice if it takes over.
