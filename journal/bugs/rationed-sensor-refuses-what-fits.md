# A sensor under a duty cycle refuses readings that its radio could carry

**Found by** the audit on LoRa, with seed 207, and by the tester of the links, a model. [The rule of admission](admission-ignores-the-duty-cycle.md) bred it.

**How it showed.** In the audit, a sensor refused a reading for 59 s on a connected path. In the script, a file at 1% made a sensor refuse its usual readings for as long as the file was under way.

**Cause.** The rule asked only whether the airtime in hand would copy what waited, and not what had taken that airtime. The audit's record shows it: the sensor had been killed, its savings stayed under 0.7 s,
and eight readings were on one disk. Yet its readings need about an eighth of what the radio earns. To refuse them hastens no copy, and the shortage can last for an hour.

**Fix.** The source charges each reading against 40% of what its duty cycle earns. The rule applies only while the readings are more than a minute ahead of that. A lead of over five minutes is forgiven, so one burst does not stop a sensor for long.

**Tests.** `nor_are_they_while_a_file_takes_the_airtime` in `custody/full_air.rs`, and `links/file-makes-a-rationed-sensor-refuse.py`. The audit's test allows no refusal again.
The audit shows the bug only in some runs, so a pass there proves little.

**Cost.** The readings that are now accepted do wait for minutes for their second disk, as they did in 0.5.0. Of 400 unused seeds from 12100080000, 79 have a late copy both before and after. The overloaded pair keeps its limits.

**Why the rule was not removed.** Without it, an overloaded sensor at 1% keeps readings on one disk for 14 minutes, and a loss is worse than a refusal.

**What failed.** We first judged the rate by the readings that still waited, over the age of the oldest. That needs no state, but every stall then lets more in, and the overloaded pair's worst wait rose from 140 s to 235 s.
We had also counted a reading's size on disk, which is 44 bytes or more above what it adds on air.

**A loss that the fix bred.** Taking those 44 bytes off left almost nothing of a tiny reading, which really takes about 35 on air. We had even counted on that, to let seed 8000000008 pass. The tester of the fix, a model, offered 4 bytes
each second at 1% and burnt the sensor 90 s after the last, and 63 of 97 readings were lost. Each now counts for at least 35 bytes, which `nor_does_it_with_tiny_readings` tests. That seed refuses again, since a loss is worse.

**What is left.** A burst beyond the savings is refused for over 30 s, in 4 of 1,000 seeds on modems with an earlier form of this fix. The checker no longer excuses that, so the three such seeds in CI's ranges are listed, as is 8000090064.
No design can both accept such a burst within 30 s and copy it within 30 s.
