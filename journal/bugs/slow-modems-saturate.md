# Partly open: a crowd saturates a slow modem

**Found by** a run of unused seeds of `light.py`. Nine of them broke the promise of 90%, as seed 391 already did.

**Showed as** one window of 10 s with up to 9.8 s of airtime. The triggers were a start of sleepers, an order that met readings in step, and 55 sensors that probed their post together.

**Cause.** Nothing counted the airtime of the last 10 s. The back-offs grow with a load that is averaged over 8 s, and that leaves out what collides. In one window, 27 datagrams of 224 were heard.

**Fix.** `modem/saturation.rs` has two limits on what nobody has asked for. One is on the airtime that a radio has sent and heard. The other keeps a sensor's unanswered datagrams to its share.

**It makes saturation rare, and not impossible.** A node is told nothing of frames that collide, and cannot take back one that its modem has queued. If 26 sensors each hand over one full LoRa frame on idle air, those are 10 s.
Only slots on a common clock would rule that out.

**Tests.** Seeds 391, 72224, 72302 and 72348 in `tests/bugs/test_meshes.py`.

## What was tried

[A patch](../../experiments/saturation-and-overload-knobs.patch) has the switches. These are three meshes with an order, at eight timings each. All were tuned on.

| stretch | headroom, s | the pause ends below | saturated, of 24 | tasks' median, s | readings' |
| --- | --- | --- | --- | --- | --- |
| before | | | 19 | 28.9 | 9.1 |
| 3 | 3.5 | 15% | 9 | 25.3 | 10.0 |
| 6 | 3.5 | 15% | 8 | 25.9 | 10.9 |
| 4 | 4.5 | 15% | 6 | 26.0 | 11.7 |
| **4** | **4** | **5%** | 2 | 23.0 | 11.0 |
| 4 | 4 | never | 1 | 23.9 | 11.0 |

The last row would make every plain loss in a crowd cost 10 s. The two limits were not measured apart.

- Starts still saturated until a sensor that has met nobody reckoned with a crowd of 16.
- A debt that could grow while the air was quiet starved sensors once it was not. It is now bounded.
- With one account for reveilles and frames, 76% of seed 72163 arrived within 30 s, against 99% before. With two accounts it is 96%.

## Cost

On three unused seeds of `lora-valley`, the readings' p99 rose from 10 to 15 s to 18 to 20 s, and the tasks' from about 4 s to 4 to 9 s.
**Late readings rose from 15, 15 and 8 to 18, 21 and 16.** The bytes fell by 6%. In seed 72348, 62% arrive within 30 s, against 76%. Second copies were not measured.
Modems whose frames take 60 ms or less, such as those of 50 kbit/s, are unchanged.

Seed 41497 went from 87% within five minutes to 91%. That passes the generator's 90%, but its crowd joins hardly any sooner, so it keeps a test that is expected to fail.

## On unused seeds

The seeds from 91,001 were played in order until the time ran out. The runs that were cut off at 40 s of processor time are the largest meshes, and may be the harder ones.

| generator | kept | late | broken | collapse | cut off |
| --- | --- | --- | --- | --- | --- |
| `light.py` | 184 | 60 | 0 | 0 | 9 |
| `carried.py` | 217 | 30 | 0 | 0 | 6 |

## A test that had passed by chance

`and_soon_after_the_post_is_back` in `lora.rs` failed with these changes. Its valley, written as a workload, misses the limit at 8 timings of 20 before them and at 4 after.
It now plays 16 timings from its own on, with the same limit. Most must pass, and that all do is expected to fail.

## What is left

Seed 72348 of `light.py` still saturates a radio at about one timing in eight, and so did one of 40 unused roads and slopes. The former is the expected failure in `tests/bugs/test_meshes.py`.
