# A sensor behind a sleeper never slept

Found by the tester of radios, a model.

**How it showed.** With periods of 60 s it slept for 0 to 33% of the time, against 92%.

**Cause.** Its only possible mirror counted as unresponsive, so it listened for another. The 10 s for an answer ran
during the relay's sleep. They also ran on for good if a receipt came in place of the answer.

**Fix.** The wait counts from the neighbour's next window. Among sleepers, it ends once nothing depends on that
neighbour.

**Test.** `crates/lab/tests/promises/sleep.rs`: `a_sensor_sleeps_though_its_only_mirror_does_too`.

**Cost.** A sleeping neighbour that does not answer is passed over up to a period later.

**What failed.** Counting from the next window was the whole of the first guess. With only that, the simulated sensor
slept for 20% of the time.
