# Another post's excerpt kept a reading out of the history

**Found by** the tester of the clients, a model, on real processes. Release 0.5.0 has it too.

**How it showed.** Readings of 500 bytes passed a stalled post. The post that delivered them had none of their last fields in its history.

**Cause.** The shared picture brought the first 400 bytes ahead of the reading, and the first row under an id stood.

**Fix.** A second copy adds the fields that the row lacks, to the row, its checksum and its hour.

**Test.** `a_whole_reading_adds_the_fields_that_its_excerpt_lacked`.

**Cost.** A repeat now decodes the row.
