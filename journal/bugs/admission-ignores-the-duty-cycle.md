# A source accepts more readings than its duty cycle can copy

**Found by** a reader of the promises, a model.

**How it showed.** A sensor beside its post is offered a reading each second on LoRa. Readings stayed on one disk for 2 minutes at 10%, and for 14 at 1%.

**Cause.** Admission went by the radio's rate, and always let 4 KiB wait.

**Fix.** A reading is refused if a frame's worth of its flow still waits, and all that wait and one more would need more than the radio has saved and earns in 20 s.
So a flow with nothing waiting is never refused, nor is a task, alert or file. A neighbour that takes nothing while the savings are full counts as deaf, as before.

**Tests.** In `custody/full_air.rs`, the longest wait over five timings fell from 122 s to 35 s at 10%, and from 872 s to 140 s at 1%. Five loads that fit see no refusal.

**Cost.** The overloaded pair delivers as much as before. The rule also [refused readings that fit](rationed-sensor-refuses-what-fits.md), and the checker was given an excuse for it, which is gone again.

**What failed.** The first version refused beside a metered radio that stood by. It also refused behind two readings of 4 bytes, in seed 10000000212.

**What is left.** Beacons and repeats take airtime that an accepted reading was to have, so the 30 s still break. That is an expected failure beside the test. [Stricter rules](../spending-and-admission.md) gained nothing in the search.
