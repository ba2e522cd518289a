# A new fire raised no alert if it came through a gateway from a clock that was behind

- **Found by** the tester of the gateway's fixes, a model. The fix d2938d61 bred it.
- **How it showed.** With the source's clock two hours behind, its new alert was shown as two hours old. Its hot reading was taken for part of an acknowledged fire of two hours ago, and raised nothing.
- **Cause.** The message's age came from a date: directly if the bundle had no age block, and by way of the raised block if it was another mesh's export.
- **Fix.** That part is taken back. Such a bundle has only its wait at this gateway as its age. An export is known by its hop limit of 64 and by having nowhere to report to.
- **Test.** `apps/gateway-makes-a-fresh-alert-old.py`, both ways, and `an_export_whose_sources_clock_is_behind…` in `crates/gateway/tests/gateway/ages.rs`.
- **Cost.** An old bundle of either kind looks new again, as on 70caa6a3. So does a stranger's that looks like an export. `ages.rs` expects the first two to fail. We judged a hidden fire to be worse.
- **Wrong guess.** The script first put the sensor's clock back, and passed. A node gives no date from before its enrolment.
- **Left,** by reading. A gateway that only forwards a bundle with no age block makes one from the date, and the next gateway believes it.
