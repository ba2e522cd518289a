# A file through dtn7 lost two bytes after a gateway crash

**Found by** the tester of the connectors, a model.

**How it showed.** dtn7 held the bytes before 63,869 and from 63,871, so the file was never joined.

**Cause.** Fragments were sized by the encoded header, which has the age. A crash set the age back, the first fragment grew, and dtn7, which
names a fragment by its offset alone, dropped it.

**Fix.** Fragments are [spooled once](encrypted-file-lost-after-cut.md), and their size leaves room for the longest age and custody
claim. If the peer's limit falls, a fragment is cut further, so no offset moves.

**Test.** In `crates/gateway/tests/gateway/`: `transfers.rs`, `the_offsets_of_fragments…`.

**Cost.** Up to 64 bytes in each fragment.
