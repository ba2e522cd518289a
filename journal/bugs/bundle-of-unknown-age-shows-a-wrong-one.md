# A bundle of unknown age showed a wrong one

**How it showed.** A reading that was two hours old and had no age block entered the mesh as new. If a gateway had passed it on first, it had an age block that was worked
out from its date, and was too old by as much as its source's clock was behind. A reading that waited while the gateway was off was too young by that time.

**Cause.** A message's prior age was one number, with no way to say that part of it is unknown.

**Fix.** A message can say that it `may_be_older`, in an even extension, and everything that shows its age passes that on. A gateway marks the part of an age block that it has
guessed, in block 233. The age that is shown is only what was timed. Lifetimes still go by the date.

Posts share the mark in the top bit of a fact's hops. A new field or kind of fact would have stopped a post of 0.6.0 from reading alerts during an upgrade. So other posts show
at most 127 hops.

**Tests.** The last five in `crates/gateway/tests/gateway/ages.rs`, and `tests/post/test_unknown_age.py`.

**Cost.** Two or three bytes on such a message, and about twenty on such a bundle.
