# A revoked issuer's tasks still ran if they were already on the device

Found by the tester of the operator's tools, a model, with real processes.

**How it showed.** Three tasks of a captured post waited unread. The device stored the revocation, restarted, and served all three.

**Cause.** A seal was checked only when its piece arrived. A revocation did nothing but ban the link.

**Fix.** Each revocation, and each start, drops every received piece whose seal is of its source's revoked keys (`decrees/revocation.rs`). That covers unread entries, tasks behind a gap or in doubt, control messages, and the copies on relays, which can tell a signature's generation from its certificate and now refuse such pieces too. An entry whose pieces are gone is withdrawn, as after damage. A rotated source still has the message and sends it with a new seal. Credentials carry the revocations that `revoke` made, so a node that is enrolled later has them before its first meeting.

**Test.** `crates/node/src/tests/revocations.rs`: `a_revoked_nodes_unread_messages_are_not_served`, `unread_tasks_of_a_rotated_issuer_still_run_in_order`, `a_node_that_is_enrolled_later_has_the_revocation_from_its_credentials`.

**Cost.** A start reads and checks the stored pieces of each source that has a revocation. Unread messages of a rotated source cross the mesh again. So do those in doubt (rotation-drops-tasks-in-doubt.md). Credentials with revocations have format 2, which 0.3.0 refuses by name.

**Wrong guess.** Withdrawing an entry seemed to need nothing new. But it was refused once a later start of the issuer had a task in the inbox, which every rotation and successor causes, and the inbox then stood still. Those entries are now taken back too, and the issuer's place goes back to the earlier start (`inbox/withdraw.rs`). A successor's tasks then need one more round trip.

**Left as it is.** A post does not drop the unread readings that were tagged under its *own* revoked key. It took them on this disk while that key was valid, and their source may have burnt since.

**What cannot be mended.** A message whose source has burnt, and whose key is then revoked, is lost. Its mirror's copy is byte for byte what a captor could have made, dates included, so no node can deliver the one and refuse the other.
