# A record with a flipped bit was believed

- **Found by** the tester of the clients, a model.
- **How it showed.** A count of 7 became 3, the node lost its disk, and four readings were printed again.
- **Cause.** Lines had no checksum, and most of a line is digits.
- **Fix.** Each line ends with a checksum, and a mismatch counts as a line that does not parse. Lines of 0.3.0 have none and are still read. Flipping
  every bit in turn showed a twin: with the second line unreadable, the first still carried the position, so half a record claimed to cover
  everything. The first line's position is now ignored.
- **Test.** `no_flipped_bit_makes_a_record_claim_anything_false` in crates/client/tests/recorder.rs, and its twin in test_record.py.
- **Cost.** 17 bytes a line.
