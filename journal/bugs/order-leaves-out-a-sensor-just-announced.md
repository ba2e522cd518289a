# An order leaves out a sensor that was just announced

The tester of the operator's tools, a model, found that `publish` followed at once by `group send role:sensor` left out the newcomer. The post asked its node for decrees only every 2 s.
It shares the fix and the test of [a sensor with new keys](order-leaves-out-a-sensor-with-new-keys.md), and has the script of this name.
