# An acknowledgement by id was dropped, and the message came again

- **Found by** the tester of the core, a model.
- **How it showed.** An owner had an alert in hand as its node rebooted on a clock that was ahead. It acknowledged the id, and got the alert again once the clock was right.
- **Cause.** The entry had been withdrawn, and the call looked only at entries.
- **Fix.** It also delivers a named message that was served, has no entry and is not too late.
- **Test.** `readers::ahead::what_is_acknowledged_while_a_wrong_clock_withholds_it_does_not_come_again`.
- **Cost.** None.
- **Left.** By reading, the same can still happen to a message whose first piece the node no longer has, since its length is then unknown.
