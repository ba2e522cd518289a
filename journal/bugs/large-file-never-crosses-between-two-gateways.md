# A file over the spool's share never crossed between two gateways

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** With a share of 4.4 MB, the first fragments of a file of 8 MB were sent for its whole lifetime, and later files waited.
- **Cause.** The sender made room only when a fragment was acknowledged, and since 0.7.0 the receiver acknowledges none until it has all.
- **Fix.** The spool is only a cache of the node's message, so a refused fragment is dropped to make way for the next, and is made
  again in a later round (`agent/cache/rounds.rs`). After a start, the round goes on at the first fragment that the spool has. The
  receiver is unchanged, and acknowledges nothing that it has on only one disk.
- **Test.** `refusals::a_file_of_several_times_the_spools_share_crosses_to_another_gateway_through_restarts_and_a_lost_spool`, and
  `apps/large-file-never-crosses-between-two-gateways.py`.
- **Cost.** Each round reads the file from the node again. Rounds serve only a gateway's own exports, and not fragments that it relays.
