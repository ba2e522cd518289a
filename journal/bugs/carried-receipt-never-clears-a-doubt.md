# A receipt on a carrier never reached an issuer whose task was in doubt

**Found by** the tester of the fixes to task order, a model.

**Showed as** `in_doubt` for good, and later tasks held up. A truck had delivered the task and had its receipt, but the device lost its disk and met the post first.

**Cause.** A notice answers an offer or a query. What is in doubt is offered to nobody, and its queries follow the route to the destination.

**Fix.** A source asks each new neighbour about its doubts, with a query that has no hops left. Release 0.3.0 answers that too.
Its twin: the device learnt of the receipt only at its next question, up to 640 s later, or never once it had stopped asking. An issuer now sends a device the notice that settles a task which it has named,
and a device takes its lost disk's signature as it would its application's word.

**Test.** `holdups::a_receipt_that_a_carrier_brings_from_a_lost_disk_ends_the_doubt_and_frees_the_next_task`.

**Cost.** One query for each flow in doubt, at each meeting. A carrier keeps a notice for two hours and only in memory. After that the doubt stays, and is true.
