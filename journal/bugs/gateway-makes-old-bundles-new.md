# A bundle of two hours ago entered the mesh as new

- **Found by** the tester of the clients and connectors, a model.
- **How it showed.** The console showed an old alert as "0s ago", and the history dated an old reading now.
- **Cause.** The gateway gave every message the age zero.
- **Fix.** The message gets the age by which the gateway already ends the bundle: its age block, or else its date by most clocks. A century is taken off. An age of over 30 days on a bundle from before 2025 was raised to match
  January 2000, and counts as none. What crosses to a second gateway keeps zero, since that gateway adds the message's age to the block.
- **Not chosen.** Ignoring the date would be safe from a peer whose clock is behind, but would make every bundle with no age block new. The two cannot be told apart, and RFC 9171 has a node with a poor clock send a block.
- **Test.** `crates/gateway/tests/gateway/ages.rs`, and `apps/gateway-makes-old-bundles-new.py`, which fails on 70caa6a3.
- **Cost.** A few bytes on each message that is over a second old.
- **Left.** Another mesh's export has an age that its gateway raised by an amount that the bundle does not state. An undated one still looks new, and one from a source whose clock is behind now looks that much too old.
  `ages.rs` expects both to fail. A private block with the amount would mend them, but needs a trial against dtn7 and Hardy, which it has not had.
- **Partly taken back.** An age that rests on a date [hid a new fire](gateway-makes-a-fresh-alert-old.md).
- **Exports, mended later.** An export now has that private block, of type 232, and the next mesh takes the amount off. No date enters the result. It costs about 14 bytes on each export.
  `ages.rs` has both cases as plain tests, and dtn7 and tshark take the block in `.ci/interop.py`. Hardy was not tried.
- **No fix is possible with no age block.** A fresh bundle from a clock that is two hours behind has the same bytes as one of two hours ago.
