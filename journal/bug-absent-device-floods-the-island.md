# Open: a file for an absent device floods its island

- **Found by** the tester of the fixes to links, a model.
- **How it showed.** With 30 fixed sensors and no carrier, a file of 300 kB for a device that was away for 60 s went to every sensor. That took 35
  times its size on air, where 0.3.0 took 8. Nothing owed was lost.
- **Cause.** The last resort of bug-chain-that-is-never-whole.md has no limit on size or class.
- **Fix.** None yet. The fix was kept, since without it such a file can expire. Flooding a file only once it is late is the next thing to try.
- **Test.** Its script in tests/bugs/scripts/links, which is expected to fail.
- **Cost.** Air, and spare room on the island.
