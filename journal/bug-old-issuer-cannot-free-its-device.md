# Open: beside an issuer of 0.3.0, a device waits for a finished task

- **Found by** the tester of the fixes to order and reports, a model.
- **How it showed.** An upgraded device lost its disk, and a truck brought it a leftover task that had been delivered. New tasks waited behind it,
  unnamed, and the post refused to cancel it.
- **Cause.** Since no timer gives up a task, the device needs its issuer's word that the task is over. 0.3.0 answers alike for a finished task and for
  a live one that it has lost.
- **Fix.** None was built. Taking that answer for "over" could give up a live task. Upgrading the issuer frees the device, so the changelog says to
  upgrade issuers first.
- **Test.** tests/bugs/scripts/order/old-issuer-cannot-free-its-device.py, which is expected to fail.
- **Cost.** The old task's lifetime, in a fleet of both releases.
