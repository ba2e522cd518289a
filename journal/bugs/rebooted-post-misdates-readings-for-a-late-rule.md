# A rebooted post raised alerts for readings from before a rule

**Found by** a tester, a model, once. Of seven ways of rejoining that were then tried, one showed it: a reboot with no battery clock, and a reading that had outlived its lifetime.
It is not certain that this is what the tester saw. A backlog that arrives after a rule is judged by it too, as the manual says.

**Cause.** A post that learns of a rule late goes back over its inbox by the readings' ages. An age leaves out time off that is not proven, once it has reached the lifetime.
So a reading that was half a minute old seemed 8 s old.

**Wrong guess.** That the post did not yet know its time off, and should wait. It knew within a second.

**Fix.** The node no longer cuts the bound on an age down to the lifetime, unless it is over a year and so says nothing. A first fix had the post save where its
inbox ended, which left the age wrong for every other reader.

**Tests.** `a_message_that_outlived_its_lifetime_while_the_post_was_off_is_shown_at_its_whole_age`, and the script of this name, for a reading from before the rule
and for one from after it.

**Limits.** A post that cannot tell its time off at all still gives the lifetime as the age, and may raise an alert too many.
