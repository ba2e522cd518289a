# A deaf modem claimed to have just heard its neighbour

**Found by** `field-radios/deaf-node-blames-its-neighbour`. `status` said "heard at 0.0.0.0:0, 0s ago", and sent the operator to the firewalls.

**Cause.** The warning was dated by the last call that this node sent, and had one wording for all radios.

**Fix.** It is dated by the last frame that was heard. A serial modem has no address, so none is shown, and the advice is to check the modems.

**Test.** `a_modem_that_has_gone_deaf_does_not_claim_to_hear_the_neighbour_that_it_calls`, and the script.
