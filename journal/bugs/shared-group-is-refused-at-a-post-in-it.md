# A shared group is refused at a post in it

**Found by** the tester of the core, a model.

**How it showed.** One post named a group that had another post in it. Each order from that other post to the group was refused whole as `to_self`.

**Cause.** Only the post that names a group checked that it was no member.

**Fix.** An order to a named group leaves out the post that gives it, as one to a role or a range does. The group itself is still listed whole, so that editing it there drops nobody.

**Test.** The script of this name, in `tests/bugs/scripts/groups/`.
