# `quarantine take` saved part of a file and dropped the whole

**Found by** a tester of the fixes, a model, on real processes. Behind a proxy that speaks HTTP/1.0, a restart left 240,704 of 3,000,000 bytes, and an
empty quarantine.

**Cause.** It is a twin of [the cut download in `recv`](cut-download-passes-for-the-whole-file.md).

**Fix.** The command compares the length, and otherwise ends with status 75.

**Test.** `test_take_drops_no_file_whose_download_was_cut_off`, in `clients/python/tests/test_quarantine.py`.

**Twins.** `quarantine show` and `doubt show` wrote a part and ended with status 0. The Rust client's downloads now ask whether a byte follows.

**Cost.** One more small call for each download.
