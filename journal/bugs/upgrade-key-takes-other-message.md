# After the upgrade, another message under a key of 0.2.0 was taken for a retry

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** "land", sent under the key that "climb" had in 0.2.0, got the first task's id and was never sent.

**Cause.** A key of 0.2.0 has no fingerprint of its body, and matched any.

**Fix.** The fingerprint is taken from the message, while the node still holds it.

**Test.** `crates/cli/tests/node/upgrade.rs`: `another_message_under_a_key_of_0_2_0_is_not_taken_for_a_retry`.

**Cost.** Such a retry reads the whole message.

**What cannot be mended.** Once the message has been delivered, the disk is the same whatever its body was. For the rest of that key's hour, any body is taken for a retry, as 0.2.0 promised. Refusing it would fail honest retries.
`another_message_under_a_key_of_0_2_0_is_not_taken_for_a_retry_of_one_that_was_delivered`, beside the other test, shows it, and is expected to fail.

**0.5.0.** That was a guess. With no fingerprint the node now answers `key_in_use`, which names the first id, so an honest retry learns that its message was accepted and a different message is not swallowed. The test is a plain one,
and demands that refusal.
