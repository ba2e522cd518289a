# Another network's packets silenced the mesh

Found by the tester who tried others' reports of real modems, a model.

**How it showed.** A stranger on 1% of the air stopped all readings and alerts.

**Cause.** Three packets in four parse as a frame's header, and its cue was obeyed for up to 15 frames.

**Fix.** An overheard header counts if its number has just risen from the last between the same two handles, or if its
sender is in earshot and the number is new (`modem/foreign.rs`). Heeding only known senders would not do: among 24
neighbours, one foreign format in ten has the handle of one.

**Test.** `crates/link/tests/link/modems/outside.rs`: `another_networks_packets_hold_nothing_up`.

**Cost.** The first frame that is overheard from an unknown node reserves nothing. Random packets are still obeyed with
a chance of the crowd in 256.
