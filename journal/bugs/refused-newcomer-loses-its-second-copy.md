# A post's refusal of a newcomer spoiled the mirror's good copy

Found by the tester of the edges, a model, with real processes.

**How it showed.** A sensor was deployed before it was announced. Its readings had been on two disks for 90 s when it burnt. After the announcement, its mirror never offered them again.

**Cause.** A keeper whose copy was refused marked it as damaged, and waited for its predecessor to send another. So a false refusal lost nothing only while the source lived.

**Fix.** The copy rests for a minute, or until a decree announces either end, and can be replaced meanwhile and afterwards (`relay/dispute.rs`). That covers every temporary refusal: a rotated node or a successor before its announcement, and a guessed age.

**Test.** `crates/node/src/tests/revocations.rs`: `a_refusal_of_a_newcomer_does_not_spoil_its_mirrors_copy`.

**Cost.** A forgery that a mirror holds is sent once a minute until it is replaced or expires.

**Rejected.** The post could answer an unknown source as it does when it is full. But that is retried every 4 s, with the whole piece.
