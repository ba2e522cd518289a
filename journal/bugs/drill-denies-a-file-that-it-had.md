# The drill's device denied a file that it had

**How it showed.** In seed 1999821939, a member read a group's file and lost its disk, and the post then showed the file as `expired`.

**Cause.** The drill's device settled its doubts by its list of tasks alone, and keeps its files in another list. So it told its node that it lacked a file which it had read, and the node believed it. The mesh was right.

**Fix.** The device looks in both lists. The same false word could have had a live file served twice, which the drill did not check. It now fails on that too.
