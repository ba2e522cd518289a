# `duty_cycle = 1` silently meant no limit

Found by the tester who tried others' reports of real modems, a model.

**How it showed.** Written for 1%, it let a modem send for 37 s of its first minute.

**Cause.** The key is a share, and 1 is allowed.

**Fix.** `check` and the log say so, and how to write 1%.

**Test.** `crates/daemon/src/settings/mod.rs`: `a_setting_that_cannot_do_what_it_seems_to_is_warned_of`.

**Cost.** None. A refusal would have stopped nodes that run with that setting today.
