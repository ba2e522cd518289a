# Open: beside an issuer of 0.3.0, a device waits for a finished task

- **Found by** the tester of the fixes to order and reports, a model.
- **How it showed.** An upgraded device lost its disk, and a truck brought it a leftover task that had been delivered. New tasks waited behind it,
  unnamed, and the post refused to cancel it.
- **Cause.** Since no timer gives up a task, the device needs its issuer's word that the task is over. 0.3.0 answers alike for a finished task and for
  a live one that it has lost.
- **Fix.** `experiments/old-issuers-silence-is-over.patch` takes that answer for "over", and the script passes. But wipe the post in place of its restart, with the first task
  still on the truck, and that live task is passed: it neither runs nor comes as `skipped`. The device gets the same bytes in both, so no rule of its own can tell them apart, and
  the wait is the lesser harm. Upgrading the issuer frees the device, as does settling the doubt there.
- **Test.** tests/bugs/scripts/order/old-issuer-cannot-free-its-device.py, which is expected to fail.
- **Cost.** The old task's lifetime, in a fleet of both releases.
