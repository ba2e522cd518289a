# MQTT tasks went one in each round trip

- **Found by** the tester of the connectors' fixes, a model, and by an earlier tester's script.
- **How it showed.** With the broker 0.3 s away, 100 tasks took 66 s. Behind a backlog of readings on a slow uplink, 30 took 100 s.
- **Cause, fix and test.** See the first try in [fresh-copy-of-a-post-sends-a-task-twice](bug-fresh-copy-of-a-post-sends-a-task-twice.md).
- **Cost.** Now 150 take 9 s, and those 30 take 6 s. With no round trip at all, both took under a second.
