# Sensors that sleep make messages late

**Found by** the authors of [sleep](../sleep.md) and by the fault search. Six of the seven known issues had no test. This is
how they stand. No fix was tried, and none of these cases loses a message.

| issue | test | what is known |
| --- | --- | --- |
| a long branch on modems | `the_readings_of_a_long_branch_on_modems_are_prompt` | It shows with 50 sensors, 20 hops deep. All readings arrive. |
| a metered link that returns | case `sleeper-misses-a-metered-link` | 8 timings of 20 fail, and none without sleep. |
| two meshes | case `two-sleeping-meshes-stay-apart` | All 20 timings fail, and none without sleep. |
| part of a backlog waits | `a_backlog_on_modems_keeps_its_relays_awake_and_they_then_sleep_again` | The test now also demands that all of it arrives. |
| a source refuses | seeds 10000001080, 10000001426 and 10400000045 | They are not traced. |
| different periods | none | The simulator gives all sensors one period. |
| carriers | none | With 60 sensors and 12 carriers, nothing was late in 25 minutes. That is too small to clear it. |

**The two meshes** met only at the hourly search, 22 minutes after their link came, where we had promised 16. From reading,
a search is summoned only when a flow is planned, and nothing plans a flow that merely waits. A first test passed because
it sent a new task after the link had come.

**A group's file** was in no list, and has [its own account](groups-file-crawls-among-sleepers.md).
