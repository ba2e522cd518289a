# A restart forgets the airtime that was saved

**Found by** the fault search, and a reader of the known issues, a model.

**How it showed.** On LoRa at 1%, a sensor or its post is killed for 2 s. The sensor then accepts a reading, burns 35 s later, and the reading is lost.

**Cause.** Every start began with no airtime, since a disk cannot show that it is current.

**Fix.** The daemon writes the savings to `$RUNTIME_DIRECTORY` before each datagram. The next process of the same boot withdraws them, and earns for the time between.
It is one bucket throughout, so the bound on any hour is unchanged. The service keeps the folder only across restarts: after a stop, a node might be run by hand, and spend the same time's earnings.
The simulator and `run` empty the folder at a power cut, a wipe and a rollback.

**Tests.** Cases 54 and 55 of `promises/found.rs` failed at 20 timings of 20, and now at none. `test_kiss.py` kills and restores a real process, and the link's tests have a crash loop of over an hour.

**Cost.** One small write to memory for each datagram, on nodes that have a duty cycle.

**What is left.** Power cuts and lost disks, for which [no account is lawful](../spending-and-admission.md). We had expected this to mend some of the known seeds, and it mends none.
