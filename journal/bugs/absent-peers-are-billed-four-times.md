# Beacons for absent peers were billed four times

Found by the tester of radios, a model.

**How it showed.** 1,208 bytes crossed, and `status` counted 3,848.

**Cause.** The allowance was charged for the address requests that only the estimate of airtime assumes.

**Fix.** `Copies` counts the datagrams that were really sent apart, and only those are charged.

**Test.** `crates/daemon/src/radio/audience.rs`: `many_who_are_present_take_turns_and_every_copy_is_counted` checks the
count, and the script checks the bill.

**Cost.** None.
