# A folder that hung stopped every page after the first

- **Found by** the tester of paging, a model.
- **How it showed.** With the folder's disk frozen, later fires were neither paged nor on the console, and `status` showed no fault.
- **Cause.** Both watchers of the inbox waited for a save with no limit.
- **Fix.** A write that takes 10 s is a fault, and the watchers, the keeping of pictures and the alarms then go on without the folder. Orders and the
  bridge still wait, since they need what they save.
- **Test.** `test_a_folder_that_hangs_…` in `tests/post/test_alarms.py`.
- **Cost.** A fire that comes as the disk begins to hang can be 10 s late.
