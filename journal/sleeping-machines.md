# Putting the machine to sleep

The node says until when it is not needed. These are the daemon's choices in acting on that. None was tried on a board that really suspends: the tests' command stops and continues the process.

| question | choice | what else was considered |
| --- | --- | --- |
| How much sooner to wake | 1.25 times the worst lateness of the last 32 commands, starting from 1.5 s, and at most 40% of the period | A setting. Nobody knows their board's figure, and one that is too small misses every waking. `rtcwake` alone varies by a second. |
| Whether to wait for the command | Never. A nap ends by the node's own alarm | A command that hung would stop the node. |
| A command that returns early | Wait 1 s, then sleep again | Sleeping at once would leave no time for whatever woke the machine. Staying up would waste a period on each interrupt. |
| What the radios hand over during a nap, and 20 ms after | It is dropped | A modem or a socket may have kept a frame for seconds, and a neighbour's times of waking count from its arrival. |
| The node's timers during a nap | They run if the process does, and any output ends the nap | If they were ignored, a read that waits 1 s would take a whole period on a machine that only switches off its radio. |
| How an application gets time to work | 0.1 s after each reply, and a call for more | A longer fixed time would cost every sensor that much for each reading. |

In `embermesh run`, a node tells the emulator of each nap by a datagram to itself. A process wakes at once, so the 50 ms of a waking are counted off the end of the nap.
A node that is killed or paused in a nap counts as asleep until that nap's end.

## Measured

These are single runs, on the first design of the rota. The first ten minutes of `quiet-night`, seed 60,001, with bodies of 30 random bytes:

| | median sensor awake | busiest | readings over the 30 s |
| --- | --- | --- | --- |
| `sim` | 14.5% | 37% | 15 |
| `run` | 15.7% | 43% | 16 |

With a command that takes whole seconds and wakes 0.4 to 1.3 s late, an idle sensor with a period of 10 s was awake for about 2 s of each. So `rtcwake` costs far more than a simulated waking of 50 ms.

## What failed

The first guess of 1.5 s stayed for 32 naps, and kept a punctual sensor awake for 3 s in 10. It now goes after 8. And a node that had overslept began its next nap before its command had returned,
and killed that as hung. A command now has a second in which to return.
