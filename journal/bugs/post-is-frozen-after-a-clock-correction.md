# The post's map and health froze after its clock was corrected

- **Found by** the tester of the clients, a model.
- **How it showed.** After one start two hours ahead, new positions were ignored and a dead sensor stayed `heard`.
- **Cause.** Saved moments were in the future, and won every comparison.
- **Fix.** The post's clock starts no earlier than the last saved sighting. It now takes the daemon's clock, so `clock_offset_file` reaches it.
- **Test.** test_post_keeps.py, `test_the_map_goes_on…`.
- **Cost.** Until the wall clock has caught up with the error, time spent switched off does not count in the console's ages.
