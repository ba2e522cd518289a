# A visitor to the serial port left the node deaf

Found by the tester who tried others' reports of real modems, a model.

**How it showed.** Another program set 9600 baud. Nothing crossed until a restart, and there was no fault.

**Cause.** The port was not locked, and a wrong speed gives no error.

**Fix.** The node holds `flock` on it. It reads the speed every 5 s, and opens the port anew if that has changed.
`TIOCEXCL` is not used, since root ignores it and a pseudo-terminal keeps it after a crash.

**Test.** `tests/daemon/test_kiss.py`:
`test_a_serial_port_is_locked_and_gets_its_speed_back_if_another_program_changes_it`.

**Cost.** A node does not use a port that another program has locked, and lists that as a fault.
