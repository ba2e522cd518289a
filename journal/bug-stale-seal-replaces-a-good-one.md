# Open: a truck swaps its good seals for a mirror's revoked ones

- **Found by** the tester of the last fixes, a model.
- **How it showed.** After a post's rotation, a truck took ten readings with new seals, and then passed the sensor's former mirror. The post rejected
  all ten. With the sensor burnt, they were lost.
- **Cause.** The fixes in bug-second-copy-made-under-a-revoked-key.md and bug-restarted-truck-keeps-stale-seals.md mark pieces as outdated on
  suspicion. A relay cannot check a tag, and replaces such a piece with whatever comes.
- **Fix.** None was tried, for lack of time. Those fixes were kept, since without them 0.3.0 loses the readings even when no mirror is passed. The
  next thing to try is to replace a piece that is only suspected from its source or its giver alone, and never from a parcel.
- **Test.** Its script in tests/bugs/scripts/operator, which is expected to fail.
- **Cost.** None.
