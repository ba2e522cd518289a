# An issuer with a small store refused tasks after a restart

**Cause.** A node that is no post stores one announcement for each 8 KiB, and has its neighbours supply the rest. So, by reading, a truck with 200 kB kept 24. After a restart out of reach, it would refuse tasks for the other new devices as `awaiting_key`.

**Fix.** With identity keys it needs no announcement. In an older fleet an issuer also stores the bare key, one for each 2 KiB, and any node stores the key that it sends under (`introductions.rs`). Beyond that it asks.

**Test.** `an_issuer_with_a_small_store_tasks_announced_devices_after_a_restart_out_of_reach`.
