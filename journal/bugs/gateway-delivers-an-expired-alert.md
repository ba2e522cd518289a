# A peer's alert outlived its lifetime while the gateway's node was paused

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** An alert with 5 s to live was delivered after 20 s.
- **Cause.** A lifetime counts from the node's acceptance. Only tasks had the wait for their booking taken off, and a deadline on their submission.
- **Fix.** Every class has both.
- **Test.** `every_class_ages_while…` in `crates/gateway/tests/gateway/ages.rs`, and `apps/gateway-delivers-an-expired-alert.py`, which fails on 70caa6a3.
- **Cost.** A node that takes over 2 s to read a batch is offered it again.
- **Left,** by reading. A file of 256 KiB or more is streamed with no deadline, so a pause that begins between its booking and its upload can still add to its lifetime.
