# A handshake lapses while the peer earns its next frame

**Found by** the tester of the core, a model. 0.5.0 has it too.

**How it showed.** Two sensors on an IP radio of 20 kbit/s at 1% hold three readings. One loses its disk, and 180 s later the other does. All three are lost.

**Cause.** The restarted node spends all that it has on its offer, and needs 15 s to earn the frame that confirms the answer. Its peer kept the answer for 12 s. So they threw away handshake after handshake.

**Fix.** Under a duty cycle, an answer is also kept for the time in which such a radio earns two handshakes.

**Test.** Case 56 of `promises/found.rs` lost the readings at 20 timings of 20, and now at none. On real processes the two now meet after 85 s in place of 220, and the copies are back after 143 s.

**Cost.** If two offers cross and both ends are left with an answer, they wait that much longer before they begin again. That is 24 s at 20 kbit/s and 1%.

**What is left.** With an MTU of 240 the same case still loses at all 20 timings. We had no time to trace it, and it is kept as `two-wipes-on-short-rationed-frames`.
