# A task that was reported expired ran beyond a gateway

**Found by.** The tester of the clients and connectors, a model.

**How it showed.** Two gateways were peers, and the far one's node was down. A cancelled task was reported `expired`,
and then ran.

**Cause.** A gateway keeps a bundle that it refuses for lack of resources, but as a sender it took every refusal for
proof that the peer lacked the bundle.

**Fix.** Only the reason Not Acceptable counts as proof. A reason of its own for a kept bundle was rejected, since a far
gateway of 0.5.0 would not give it.

**Test.** `a_task_is_disclaimed_only_if_its_peer_has_refused_every_transfer_as_unacceptable`. One of its rows had
asserted the bug.

**Cost.** A message that ends while a peer is merely full is `in_doubt`. The cancelled task can still run, since a
cancellation does not cross to a peer.
