# A group's file that had been read kept the next one from the issuer's neighbours

**Found by** the tester of the core, a model. Two sensors beside their post had read a file of 300 kB, and a third member was out of reach. A later
file of 450 kB did not arrive for as long as the first lived. A plain file was shut out in the same way.

**Cause.** Every neighbour of the issuer guarded the first file as its second disk, and a guarded object is never evicted. One would have done.

**Fix.** A guard tells the issuer what share of its store it guards, or that a group's file of its own is waiting for the room. The issuer keeps the
whole copy that is least in the way, and relieves the other guards, whose copies become spare (`crates/spread/src/guards.rs`). It calls one back that
would bear the burden better, so two small sensors take turns.

**Tried, and wrong guesses.** My first version said only "heavy" or "light". A store of 4 MB was then as heavy as one of 1 MB, the tie went to the small
one, and a plain file stayed shut out. Letting a guard evict by itself was rejected unbuilt, since all of them would do so at the same moment.

**Test.** `a_file_that_waits_for_an_absent_member_keeps_no_later_one_from_the_issuers_neighbours`, in `crates/node/src/tests/objects.rs`, which failed
before the fix, and the script of this name. The test also checks each second that the first file is on a second disk.

**Cost.** One optional kind of record, 213, of which a guard and its issuer exchange about two for each large object. Fewer copies are safe from eviction.

**Left as it is.** A relief lasts only while the issuer is in earshot, since nobody else knows whether another second disk is left. The one guard on duty
does not make way for a plain file, any more than a mirror does.

A guard that has lost its issuer cannot tell an absent issuer from a burnt one. In the second story the guard on duty has the last copy of an accepted file, so it may not evict it in either, and the later file must wait.
A guard that had been relieved could make way. That was not built, and the wait loses nothing unless it outlasts the later file's lifetime.
