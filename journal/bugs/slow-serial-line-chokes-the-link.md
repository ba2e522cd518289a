# A slow serial line choked the link

Found by the tester who tried others' reports of real modems, a model.

**How it showed.** Behind 9600 baud, a modem of 50 kbit/s was sent a file three times over, and `check` called the
settings good.

**Cause.** The link's times come from `rate_bps` alone.

**Fix.** `check` and the log name the line's real rate, and say to raise `baud` or to lower `rate_bps`.

**Test.** `crates/daemon/src/settings/mod.rs`: `a_setting_that_cannot_do_what_it_seems_to_is_warned_of`.

**Cost.** None. The node does not lower the rate itself, since all on a channel must agree on it.
