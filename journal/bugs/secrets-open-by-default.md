# A token in plain text, and an authority that anyone could read

Found by a model that reviewed the code, and by the tester of the operator's tools, a model.

**How it showed.** `[api.tcp]` beyond loopback with no `tls` drew only a warning, though its token can task the fleet. An `authority` with mode 644 was used without a word.

**Cause.** Neither was checked as the credentials are.

**Fix.** Both are refused. `plaintext = true` asks for the first by name, as in the gateway's settings.

**Test.** `crates/cli/tests/node/procedures.rs`: `plain_text_beyond_loopback_must_be_asked_for`, `an_authority_that_every_user_can_read_is_refused`.

**Cost.** A node with such settings does not start after the upgrade until they are mended. `check` says so beforehand.
