# A gateway with no battery clock passes on a task that ended while it was off

- **Found by** the tester of the gateway's fixes, a model. 70caa6a3 has it too, even with a neighbour in reach.
- **How it showed.** A peer's task with 20 s to live left after a power cut of 25 s, with an age of 2 s.
- **Cause.** While the node's timer is unconfirmed, the gateway goes by its own clock, which stood still.
- **Not mended,** for lack of time, and nothing was tried. Holding every task while the timer is unconfirmed would also stall a lone gateway that has a battery, so the node would have to say which it is.
- **Test.** `apps/gateway-with-no-battery-passes-on-an-expired-task.py` is expected to fail.
