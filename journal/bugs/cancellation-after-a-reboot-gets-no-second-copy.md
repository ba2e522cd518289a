# A cancellation after a reboot got no second copy

**Found by** the tester of the core, a model.

**How it showed.** A post that had rebooted alone confirmed a cancellation, stood beside a truck for a minute and burnt. The task ran, and `on_one_disk` had said 0.

**Cause.** While its clock was a guess, the node wrote no question and kept no list. The usual questions add none for an hour while an earlier one waits.

**Fix.** Every cancellation now takes one path, in `outbox/cancellations.rs`. It is *untold* until a question names it, and is tried again every 2 s. `on_one_disk` counts
the untold ones, and the cancellations and results that no neighbour holds.

**Test.** `cancels::a_cancellation_at_an_issuer_that_has_rebooted_alone_gets_its_second_copy`, and the script of this name. The fault search now times every confirmed cancellation's second copy, in cases that have no modem and no duty cycle.
It does not hold on the others, where the ordinary ranges do not time a message's second copy either. With a duty cycle, 7 seeds of 1,300 took 80 to 670 s, such as 7000000040 and 8000000120. On a modem whose frames
come up to 20 s late, 10000000420 took 39 s and 10950000122 took 88 s. I traced none of them. Two tests in `modem_waits` play such radios, and are expected to fail.

**Cost.** A flow with an untold cancellation is reviewed every 2 s, and not every 10 s.
