# The survey made relays of leaves, and its report hid the sensors that it left out

**Found by** the testers of public reports and of the console, both models. A sensor was routed through a leaf, which `nodes.csv` then called a `sensor`. A report said "Every target was met" while nothing reached 16 of 30 sensors.

**Cause.** A `Site` had a role and no mark for a leaf. The scenario told of what it left out only in a comment.

**Fix.** A leaf relays for nobody, and is a leaf in every file. The scenario's `caveat` names the sensors that it leaves out or gives no alerts, and the summary and the report show that beside the verdict.

**Test.** `a_leaf_stays_a_leaf_and_relays_for_nobody`, `the_scenario_names_the_sensors_that_its_verdict_does_not_cover`, and `reports/survey-makes-relays-of-leaves`.

**Cost.** With a leaf in the list, the scenario's readings go to the best post and not to any. A scenario that has a `caveat` does not open in 0.7.0.
