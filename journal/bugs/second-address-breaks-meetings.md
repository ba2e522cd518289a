# A second address on an interface kept two nodes from meeting

- **Found by** the tester of the links, a model.
- **How it showed.** With 169.254.9.1 beside its own address, a sensor never met its post. On the post, the meeting broke at each beacon.
- **Cause.** The kernel sends beacons from one address and frames from the other. A peer had one address for each radio, every call replaced it, and
  anything from another was dropped.
- **Fix.** A path has an alias, and frames are heard at both. A call moves no meeting that works; a genuine frame does. An offer from an unknown
  address is tried against the few peers that have been called in vain.
- **Test.** `a_node_whose_beacons_come_from_an_address…` in crates/cli/tests/node/radios.rs.
- **Cost.** Such a pair meets about 3 s late. A stray offer can cost up to eight key exchanges.

The alias alone mended the post's case and not the sensor's. The wrong guess was that the first address cannot be reached. A socket that is bound to a
device does reach it, so the sensor was always offering, and never sent the call that would have shown its other address.
