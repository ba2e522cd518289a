# A group's file never reached a member that went back to 0.4.0

**Found by** the tester of keys, a model, on real processes. It is mended in part.

**How it showed.** A member was upgraded, a group's file was sent, and the member went back before it had the file. The file never came.

**Cause.** The member's message was a stub, which 0.4.0 cannot read. Sealing it again plain leaves it a stub.

**Fix.** The numbers after a stub's are already left free, one for each piece of the file. When the source learns that the member is old, it decrypts the object and writes those pieces, the first in the stub's place (`outbox/identity/unfold.rs`).

**Tests.** The script `keys/group-file-never-reaches-a-member-that-went-back.py`, with a real 0.4.0. `a_file_that_is_written_out_for_a_member_that_went_back…` in `crates/node/src/tests/objects.rs` has the member take the stub after all.

**Cost.** The source stores one more copy. If the member is upgraded again and takes the stub from a mirror, it gets the file once, but the source keeps the other pieces until their lifetime ends.

**What stays open.**

- A stub from an earlier start is left alone. Release 0.5.0 gave the numbers after a stub to later files, and nothing says which release made a start. To overwrite those would lose them. The test `so_it_is_after_its_issuer_has_restarted` is expected to fail.
- A source with no room at that moment does not try again.
- The file came through one relay of 0.6.0. Behind a relay of 0.4.0 or 0.5.0 the trial proved nothing, since the group's task did not come within 90 s either, with or without this change. That was not traced.

## A loss that this fix bred

A tester of fixes, a model, found it on real processes, and 60e85672 does not have it. The member goes back, gets the first plain pieces in a visit of 2 s, and is upgraded again. The post burns.
A neighbour has the stub and the whole object, but the member waits for the rest of its pieces. The likely cause is that the stub and the first plain piece share a number, so the stub passes for a repeat.

It is open, and no mend was tried, for lack of time. A stub could replace an unfinished plain message of its id. The fix stays, because the old bug lost the file after the going back alone, and this one needs three more events.
The script `keys/half-written-file-shuts-out-its-mirror.py` is expected to fail.
