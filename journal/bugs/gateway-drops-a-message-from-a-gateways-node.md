# A message from another gateway's node was acknowledged and dropped

- **Found by** the tester of the edges, a model.
- **How it showed.** Somebody at a post that runs a gateway sent an alert to another gateway. It was reported `delivered`, and logged there as a malformed bundle.
- **Cause.** Everything from such a node was read as a bundle.
- **Fix.** Only what parses as a bundle is one. The rest is exported like any message.
- **Test.** In `crates/cli/tests/node/gateway.rs`: `what_a_program_sends_from_another_gateways_node…`.
- **Cost.** One more call for a large message from such a node. A program there that sends a valid bundle has it forwarded as one.
