# An accepted retry neither ran nor expired

**Found by** the tester of the clients' record, a model.

**Showed as** a retry that was accepted, never served, and reported `in_doubt`, with no disk lost. Its first try had never arrived, two later tasks had run, and the issuer had restarted.

**Cause.** Lapsed bookings were kept only in memory. The flow's floor had passed the number, so the device took it for one that was long over. A reading whose booking lapsed after an hour went the same way.

**Fix.** Lapsed numbers are written to the [flow's note](final-report-comes-twice.md) in the commit that lets the floor pass them. The retry is refused as `booking_lapsed`, as without the restart.

**Test.** `final_reports::a_task_whose_booking_lapsed_before_a_restart_is_refused`. Two tests in `bookings.rs` had expected the retry to be accepted, and now demand the refusal.

**Cost.** The latest 16 holes of a flow are kept. An older one still ends as `in_doubt`.
