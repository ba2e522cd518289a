# A rule missed the later samples in a CBOR reading

**Found by** the second tester of the posts' fixes, a model, on real processes.

**How it showed.** A reading of two CBOR objects, with 20 and 95 degrees, raised no alert. Release 0.5.0 does the same.

**Cause.** The fix for several samples covered only JSON and text.

**Fix.** The post reads CBOR objects until something else follows.

**Test.** `every_sample_in_a_cbor_sequence_is_read`.

**Mended later.** A sample that cannot be read [was not counted](unreadable-sample-is-not-counted.md) beside one that can.
