# A post's news grows younger on a slow island

**Found by** a run of unused seeds of `carried.py`, in seed 72239: 44 sensors on LoRa, and a drone for 300 s of every 1,200.

**Showed as** 40 of 270 messages that never arrived. Between the visits, the sensors filled their channel with lifts and copies for each other.

**Cause.** A hello says how old its sender's news of a post is, and the hearer adds the time that the hello spent on its way. It works that out from the
delay of the hello before, but it forgot that delay if the two were written over 120 s apart. On LoRa a hello can wait for minutes. So the news lost age at such
hops: 636 s after the drone had left the post, sensors said 532 s. News that is younger than the drone's visit must have come over a fixed link, and the readings followed it round the island.

**Fix.** The delay is always carried over, less a thousandth of the time between the two hellos for the drift of clocks.

**Test.** The limit on bytes for seed 72239 in `tests/bugs/test_meshes.py`.

**Gain and cost.** Alone, the change takes the seed from 1,571 kB to 903, and from 230 arrivals to 269. With [the limits on saturation](slow-modems-saturate.md) too, it takes 837 kB and 264 arrive. We know of no cost.

**Wrong guess.** I first took the copies for those of sensors that believe that they roam. Only one did.

**What was left.** In the last two visits the drone and the sensors traded about 300 offers of further copies each, while two sensors never handed over their six readings.
Each link puts first copies first, but nothing does so across the crowd. That had [another cause](lone-drone-floods-its-island.md).
