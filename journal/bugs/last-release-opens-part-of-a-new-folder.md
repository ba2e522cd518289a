# Release 0.7.0 opened only a part of a folder of 0.8.0

- **Found by** the tester of the post's fixes, a model.
- **How it showed.** A post went back to 0.7.0 and started with no warning. It still showed the alerts that another post had told it of, but passed none on
  to that post's replacement. With 0.8.0 it passed on all. The manual says that an earlier release refuses such a folder.
- **Cause.** An alert's fact now ends with a date. Release 0.7.0 cannot decode that, and drops what it cannot decode. The folder's version had not been raised.
- **Fix.** The bolt is now of version 3, in every kind of folder. The bolt of 0.7.0 is passed over, and both are copied into a backup.
- **Test.** `test_an_earlier_release_refuses_a_folder_that_this_one_has_had_and_leaves_it_as_it_is` in `tests/daemon/test_releases.py` now has 0.7.0 too.
- **Cost.** Nobody can go back to 0.7.0, as after earlier upgrades.
