# A file for an absent device flooded its island

- **Found by** the tester of the fixes to links, a model.
- **How it showed.** With 30 fixed sensors and no carrier, a file of 300 kB for a device that was away for 60 s went to every sensor. That took 35
  times its size on air, where 0.3.0 took 8. Nothing owed was lost.
- **Cause.** The last resort of [the chain that is never whole](chain-that-is-never-whole.md) began after a minute, whatever it would cost.
- **Fix.** What is not urgent waits a minute for each 32 kB that its flow holds, up to 20 minutes. A wait of 20 minutes for every file would have made small ones cross a chain
  later than they did.
- **Test.** `stranding::chains::a_large_file_for_a_device_that_is_briefly_away_floods_no_island`.
- **Cost.** A large file starts across such a chain up to 19 minutes later. One whose device stays away for longer is still flooded, once: nothing tells an absent device
  from one beyond a link that is down.
