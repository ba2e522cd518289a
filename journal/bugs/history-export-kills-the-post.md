# An export killed the post

**Found by:** the tester of stress, a model.

**How it showed:** A month of one sensor's readings exhausted 512 MiB.

**Cause:** The stream went a whole node at a time.

**Fix:** The history is read in parts of about 100,000 numbers, and JSON is refused beyond 500,000 points.

**Test:** The script of this name, and `a_long_answer_comes_in_parts_that_have_each_reading_and_each_point_once`.

**Cost and limits:** A long CSV is no longer sorted by field within a node. To keep that order would read each row once
for each field.
