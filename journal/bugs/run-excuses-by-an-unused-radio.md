# A slow radio that nobody had excused late messages

- **Found by** the tester of the links, a model.
- **How it showed.** 103 readings of 8 kB waited over 36 s on a fast link, and `run` said that every promise was kept.
- **Cause.** A message was exempt if it took 3 s on the workload's slowest radio.
- **Fix.** The path is sought over only the links on which the message takes under 3 s.
- **Test.** `a_slow_radio_excuses_only…` in crates/lab/tests/promises/checker.rs.
- **Cost.** One search for paths for each rate of radio.

A task that takes 3 s on some radio in use still exempts the later tasks to its device.
