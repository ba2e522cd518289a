# A message that waited at its destination got no new second disk

**Found by** the tester of the core, a model.

**How it showed.** Five alerts waited unread at a post. Their source lost its disk, and 150 s later the post did. None came back, though a third node had room throughout.

**Cause.** A keeper counts the destination as its second disk, and makes no mirror. A destination never made one. The same happened when the source was lost in its first 12 s, or when the last of its mirrors was.

**Fix.** A destination makes mirrors of the whole messages that it has not answered, once no neighbour in earshot has had them at two chores running, which takes 30 to 60 s (`relay/orphans.rs`).
It makes as many as a source may, so one that roams leaves only a few. They may have keepers elsewhere, so [a neighbour gives them little room](unread-backlog-shuts-a-ferry.md).
A mirror's refusal of a seal deletes nothing at a destination, which has checked it.

**Test.** `crates/lab/tests/promises/custody/last_disk.rs`.

**Cost.** No format changes. A destination cannot tell a carrier that has left from a source that has burnt, so what a carrier brings is copied once more if it is unread a minute later.
On a shared channel these mirrors are paced like those that have a route.

**Not done.** Having the source make a mirror anyway is a smaller change. It leaves the first 12 s open, and sends every late reading in a crowd twice.
Messages in doubt were [added later](doubt-has-no-second-disk.md).
