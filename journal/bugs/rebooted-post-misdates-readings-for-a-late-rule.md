# A rebooted post raised alerts for readings from before a rule

**Found by** a tester, a model, once. Of seven ways of rejoining that were then tried, one showed it: a reboot with no battery clock, and a reading that had outlived its lifetime.
It is not certain that this is what the tester saw. A backlog that arrives after a rule is judged by it too, as the manual says.

**Cause.** A post that learns of a rule late goes back over its inbox by the readings' ages. An age leaves out time off that is not proven, once it has reached the lifetime.
So a reading that was half a minute old seemed 8 s old.

**Wrong guess.** That the post did not yet know its time off, and should wait. It knew within a second.

**Fix.** The post saves where its inbox ended and when. If the rule was added after that, it goes back only that far.

**Test.** The script of this name, for a reading from before the rule and for one from after it.

**Limits.** A post that cannot tell its time off, or that was running apart from the others when the rule was added, still goes by the ages. It may then raise an alert too many.
