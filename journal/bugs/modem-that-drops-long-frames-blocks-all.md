# A modem that dropped long frames blocked everything

Found by the tester who tried others' reports of real modems, a model.

**How it showed.** With `mtu = 500` on a modem that takes 255 bytes, one long reading stopped all that followed it.

**Cause.** Only IP radios shortened their frames after losses.

**Fix.** After three replies that tell only of lost long frames, a meeting keeps to 240 bytes. It tries long frames again
after 32 replies, and half as often after each failure (`modem/length.rs`).

**Test.** `crates/link/tests/link/modems/outside.rs`:
`a_modem_that_drops_long_frames_is_given_short_ones_until_it_takes_them_again`.

**Cost.** Each trial wastes airtime, so the `mtu` is still worth correcting. Nothing changes at an `mtu` of 240. Casts of a
group's file are not shortened.

**What failed.** Counting only the frames that a reply shows to be lost mended the script, but not a backlog. A burst
of long frames alone is never acknowledged, so the meeting ran out of numbers and began anew, and moved 4.4 kbit/s on a
modem of 21.9. Rarer trials, the first guess, changed nothing. Frames that are still unacknowledged now count too.
