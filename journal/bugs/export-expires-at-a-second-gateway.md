# An export expired on its way to a second gateway, or there

- **Found by** the author of [the first fix](export-expires-after-delivered.md), a model.
- **How it showed.** An alert was reported `delivered`. The second gateway's peer was away for `export.lifetime_s`, and never had it.
- **Cause.** The first gateway let go once its node had accepted the message, and the second took it for any other network's bundle.
- **Fix.** The message lives 30 days, and the first gateway keeps the export until the receipt. After `expired` or `in_doubt` it sends it afresh.
  A private block marks it, and the second gateway renews it as its own, by its date too, since it cannot give it a new one. If a task ends
  there, the second sends the first a notice, and the first gives the issuer its failed result. A peer's copy of the block is removed.
- **Twin.** Two gateways with shares full of exports for each other would now wait for ever. So another gateway's bundles have room of their own,
  and pass a head of the inbox that waits.
- **Not chosen.** Knowing an export by its hop limit and source. A peer's task could look the same, and would be renewed.
- **Test.** In `crates/gateway/tests/gateway/`: `second_gateway.rs`.
- **Cost.** A receipt and some 15 bytes for each such export, and its room until the receipt. A second gateway of 0.3.0 drops the block, and still lets exports expire.
