# An upload that spanned a failed write was told not to retry

**Found by** the tester of custody and stores, a model.

**How it showed.** It got 404 `unknown_message`, though the same request then succeeded.

**Cause.** The reopened node had no such upload, and used the refusal for an unknown message.

**Fix.** It gets the new 503 `upload_interrupted`, as does one that a retry displaces.

**Test.** `an_upload_that_spans_a_restart_is_told_to_try_again` in `crates/lab/tests/promises/full_stores/passing_over.rs`.

**Cost.** One more cause in the interface.

**What failed.** `unavailable` was suggested, but that says that the request may have taken effect.
