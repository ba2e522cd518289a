# A drone that was relieved of a group's file dropped it for later plain files

**Found by** a tester of fixes, a model, on real processes. A drone had the file and its stubs when a sensor with a large store met the issuer.
The drone then loaded plain files and flew off with the stubs alone. After the issuer burnt, the members never got the file. With 0.5.0 they did.

**Cause.** [A relief](read-group-file-shuts-out-the-next.md) treated a carrier's cargo as one more second disk.

**Fix.** A carrier that holds a stub calls the burden of that object light, so it is relieved only if a group's file of its own waits for the room.

**Test.** `a_drone_that_carries_its_stubs_does_not_drop_it_for_later_plain_files`, which failed before the fix, and the script of this name.

**Cost.** A small carrier has less room for plain files meanwhile, as in 0.5.0.

**Wrong guess.** In my first script the drone left with no stub at all. That is no new bug: the other neighbour had taken the stubs, in 0.5.0 too.
