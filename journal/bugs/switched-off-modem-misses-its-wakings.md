# A modem that was switched off missed its wakings

Found by the tester who tried others' reports of real modems, a model.

**How it showed.** Tasks came one or two wakings late.

**Cause.** A missing port was tried once a second, and a waking lasts half of one.

**Fix.** Each radio, on IP too, is tried as soon as the sleep command exits.

**Test.** `crates/daemon/src/radio/kiss.rs`: `a_missing_port_is_tried_again_at_once_when_asked`, and the script for the
whole.

**Cost.** None. The log still has an error for each nap in which the port is gone.
