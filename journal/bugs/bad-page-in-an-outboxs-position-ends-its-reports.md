# A damaged position ended an `Outbox`'s reports

**Found by** the tester of the clients, a model. `on_report` never heard another.

**Cause.** Zeros were presented and refused for ever, and other bytes ended the thread.

**Fix.** A position that is not text of a position's kind is logged and counts as none. The same holds for the place from which it watches.

**Test.** `test_reports_come_though_their_position_is_damaged`. **Cost.** Some reports may come twice.
