# The gateway took custody of a bundle, and deleted it at once

**Found by** the tester of the connectors, a model.

**How it showed.** A task for a drone that was not yet announced, a file over what the node's store allowed and an alert of 3 kB were each
acknowledged under custody, and never arrived.

**Cause.** Only the class was checked on arrival, and every refusal by the node that was not temporary deleted the bundle.

**Fix.** What is too large for its class is refused on arrival, also as a fragment. Any other refusal sets the bundle aside, to be offered
again after 2 s, doubling to a minute, until it expires. Later tasks for the device wait behind it. The twin: what another gateway sends now
waits if it has no route, and has no size limit, since its sender has let it go.

**Test.** In `crates/gateway/tests/gateway/`: `keeping.rs`, `what_no_message_can_hold…`, `what_the_node_refuses…` and
`what_another_gateway_sends…`.

**Cost.** A bundle that will never be taken holds its room until it expires.

**A mistake on the way.** I first told an export from another gateway's bundle by the previous-node block alone. An old test showed that a
bundle without one could then reach a mesh application. Only a peer's bundles may.
