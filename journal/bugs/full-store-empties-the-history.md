# A full store emptied the history

**Found by:** the tester of stress, a model.

**How it showed:** The history had 0 or 1 of 100 delivered readings.

**Cause:** A full store deletes what is acknowledged, and the archive looked only every 2 s.

**Fix:** The archive watches while it writes, and an acknowledgement waits until the reading is in its batch. Feeding it
from the picture's watcher too was rejected, since a reading could then be summed twice.

**Test:** The script of this name.

**Cost and limits:** One more long poll. A write of over 0.5 s behind a full batch, or a crash before the write, can
still cost such a post readings of its history.
