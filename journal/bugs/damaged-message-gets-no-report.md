# A message damaged at its source got no report

**Found** by the tester of custody, a model. After eight bad bytes and a restart, a reading or file was never reported. If the bad piece was a file's last, the source deleted all the rest.

**Cause.** Reports hang on a message's first piece, and only the last piece showed that an upload had been accepted. Only tasks had outlines, which stand in for a lost piece.

**Fix.** A source outlines the first and last piece of every message. The stand-in is reported as usual, keeps the wish for a receipt, and holds the flow's floor until a mirror brings the piece back.

**Test.** `a_message_that_is_damaged_at_its_source_is_reported` and `a_file_arrives_if_each_piece_is_sound_on_its_source_or_its_mirror`, in `crates/lab/tests/promises/damage.rs`.

**Cost.** About 46 bytes of store for each of a node's own readings, and an entry in memory. Messages that 0.3.0 stored have no outlines.

The store [keeps an outline apart from its piece](sector-takes-a-small-reading.md). Keeping every unfinished file after damage was rejected: an upload that a crash cut short would pass for an accepted one.
