# Relays could read the results of tasks

**Cause.** A result is a control message, and no control message was encrypted, since relays obey some.

**Fix.** One function says what is secret, and every piece passes it (`outbox/secrecy.rs`). A result is encrypted under its flow's key. Release 0.6.0 decrypts any piece that says it is encrypted, so the order of an upgrade does not matter.

**Twins,** found by listing where an application's bytes go. An issuer lodged its unread results with a neighbour as they were. Now it encrypts each text for itself, as base64, which a neighbour of 0.6.0 returns unchanged. And what posts share as alerts on a port was plain, though no crew is shown it.

**Test.** `no_relay_holds_the_plain_bytes_of_anything_but_an_alarm`.

**Cost.** 4 bytes for a result to a post, and 16 to any other issuer. A lodged text grows by a third, and 22 bytes.
