# A post with a console aborted when memory was short

**Found by** the tester of a season's use, a model.

**How it showed.** A post with 256 MiB had issued 48,000 tasks, and used 104 MB. It took 1,516,107 readings while its
application was away, and then aborted at each of eight starts.

**Cause.** The node planned on all of the process's memory but 40 MiB. The post's tables, in the same process, had bounds
that took no account of the memory.

| option | verdict |
| --- | --- |
| Set aside all that the post's tables can take. | That is over 1 GB, which a small post does not have. |
| Give the node whatever the post is not using just now. | The post can grow after the node has filled, and the node cannot give back what it has accepted. |
| Give the node half, and leave the tables alone. | It would pass the script, but the same tasks alone nearly fill a post with 128 MiB. |
| **Give each half, and bound the tasks and the members of orders by the post's half.** | Chosen. |

That was not enough. The post then refused at 734,526 readings, and aborted eight times while it delivered them. Two more
things took memory that nobody had counted, as a run of 800,000 readings showed: 92 MB with no console, and 228 MB with one.

- The history wrote 2 MB of bodies at a time, which was 50,000 short readings with their fields, on threads whose memory
  is not given back. That was about 75 MB. It now writes at most 8,000.
- What the node kept for watchers was bounded only by the store, at 48 MB or about 800,000 readings. It now has a tenth of
  the node's memory.

With both, the post refuses at 804,815 readings and delivers all 1,600,000. With a restart while it is full, its data
reach about 173 MB of 256, or 88 MB of 128.

**Test.** `season/post-runs-out-of-memory-in-place-of-refusing.py`, and
`the_tasks_that_it_keeps_and_shares_stay_within_its_share`.

**Cost and limits.** A node with a console and under 3 GB holds half as many messages, and its post keeps fewer tasks. A
task is charged 2 KiB, as measured with short texts. Groups and the MQTT bridge's backlog keep their fixed bounds.

**Long alerts did the same,** as a second tester, a model, found. Alerts were bounded only by their number. With 10,000 of
2 kB, a post with 128 MiB used 78 MB, and aborted at its next start or when readings filled its node. Their words now have
4% of the post's half, and they give way by the same rule as at 10,000: the acknowledged first, and then the noisiest
node's. The test is `season/long-alerts-abort-a-small-post.py`.
