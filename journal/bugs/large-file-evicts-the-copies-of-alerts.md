# A large file evicted the MQTT bridge's copies of alerts and tasks

- **Found by** the tester of the connectors' fixes, a model.
- **How it showed.** A file of 15 MB came to a post with 24 MB of disk, and the broker was killed. None of 6 delivered alerts and tasks came again.
- **Cause.** [The copies](killed-broker-loses-what-the-node-let-go.md) made room by evicting the least urgent whole copy, and the file was not one yet.
- **Fix.** Nothing evicts what is more urgent than itself. A body that finds no room is given up, and an unfinished one makes way for more urgent copies.
- **Test.** `what_finds_no_room_displaces_only…`, in `crates/post/src/mqtt/copies.rs`.
