# A killed sleep command left the radio off

Found by the tester of radios, a model.

**How it showed.** A command that needed 2 s to switch the radio on was killed, and the sensor was cut off for good.

**Cause.** The next nap, a second later, sent SIGKILL to a command that was still running.

**Fix.** The command is never killed. No nap begins while it runs. After 10 s too long it is a fault, and it gets
SIGTERM if it has had none.

**Test.** `tests/daemon/test_sleep.py`: `test_a_command_that_is_slow_to_switch_the_radio_on_is_left_to_finish`.

**Cost.** A command that hangs and ignores SIGTERM prevents sleep until it ends.
