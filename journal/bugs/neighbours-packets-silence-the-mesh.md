# Another network's packets silenced the mesh

Found by the tester who tried others' reports of real modems, a model.

**How it showed.** A stranger on 1% of the air stopped all readings and alerts.

**Cause.** Three packets in four parse as a frame's header, and its cue was obeyed for up to 15 frames.

**Fix.** The numbers of real frames count upward (`modem/foreign.rs`). A header is ignored once its number has come three
times in a row between the same two handles. So are unknown senders, after eight headers in a row that did not count
upward. Heeding only known senders would not do: among 24 neighbours, one foreign format in ten has the handle of one.

**Test.** `crates/link/tests/link/modems/outside.rs`: `another_networks_packets_hold_nothing_up`.

**Cost.** The first few foreign packets are still obeyed, and random ones with a chance of the crowd in 256.

**What failed.** Ignoring the first frame of every unknown sender changed how new meshes start, and two tests of the
simulator failed.

**The search.** The seeds from 10,950,000,000 add fixed, counting or random packets, as many as would fill 1% of the air. They
collide with nothing. Of the first 300, only 10950000077 fails. It does so at 2 timings of 20, and at 1 without the packets.
