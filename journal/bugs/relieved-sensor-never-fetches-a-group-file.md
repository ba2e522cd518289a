# A sensor that was relieved of a group's file stopped fetching it

**Found by** a tester of fixes, a model, on real processes. A truck had the file first, so the issuer relieved a sensor on a slower link. The sensor
stopped at 50 kB of 300 kB, though its store was empty. After the issuer burnt, the member beyond that sensor never got the file. With 0.5.0 it did.

**Cause.** [A relief](read-group-file-shuts-out-the-next.md) makes a copy spare, and a sensor fetches no spare object unasked.

**Fix.** A relieved guard goes on fetching while it has room (`crates/node/src/objects.rs`).

**Test.** `a_relieved_sensor_with_room_still_fetches_it_and_passes_it_on_after_the_issuer_has_burnt`, which failed before the fix, and the script of this name.

**Cost.** Every neighbour of the issuer fetches the file, as in 0.5.0. A relieved sensor still evicts it when its store fills.
