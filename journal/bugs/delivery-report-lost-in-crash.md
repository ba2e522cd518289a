# A gateway crash lost delivery reports

**Found by** the tester of the connectors, a model.

**How it showed.** 9 of 15 delivered bundles got no report.

**Cause.** After the restart the mesh's report was read before the message had been submitted again, and matched nothing.

**Fix.** A report is also matched against the bookings in the spool. It proves that the node accepted the message.

**Test.** In `crates/gateway/tests/gateway/`: `keeping.rs`, `a_report_that_comes_before…`.

**Cost.** None. A status report is still dropped, with a warning, when the spool has no room for it.
