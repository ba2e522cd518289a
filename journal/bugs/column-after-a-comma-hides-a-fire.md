# A column after a comma hid a fire

**Found by** the tester of the posts' fixes, a model. Under `t > 60`, the readings `t=95.5,1700000000`, `t=95,2027-01-09` and `t=95,125` raised no
alert. Release 0.5.0 alerts for each.

**Cause.** The [fix for decimal commas](decimal-comma-is-cut-off.md) took every part that begins with a digit for a fraction, and gave up on the value
if the whole was no number.

**Fix.** A comma ends a number that already has a point, and one that is followed by no number or by a Unix time. Where two meanings remain, both are
kept, and a rule gives up only if they lie on different sides of its limit.

**Tried, and wrong guesses.** To alert if either meaning meets the rule was rejected. A thermometer that writes `25,125` would then be in one endless
spell, which would hide its real fire.

**Test.** `whatever_follows_a_comma_hides_no_fire` and `numbers_are_read_as_devices_write_them`.

**Cost.** A value with two meanings is missing from the history, where 0.5.0 kept the part before the comma.
