# A second outbox that ended soon never heard its reports

**Found by** a tester of the fixes, a model, on real processes. The script of [the first fix](outbox-takes-another-programs-reports.md) failed in 11
runs of 12.

**Cause.** A watcher saved its place only after a wait of 10 s. With no place, its next run began after what the owner had acknowledged.

**Fix.** The first watch does not wait. A program that has sent something spends what is left of its 5 s at exit on getting a place.

**Test.** The script `apps/outbox-takes-another-programs-reports`, which now passed 12 runs of 12.

**Cost.** One more call before each attempt to follow the reports.
