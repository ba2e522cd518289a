# One read error discarded the history

**Found by:** the tester of the libraries, a model.

**How it showed:** After one `EIO` the post set a sound file aside.

**Cause:** SQLite reports that error as corruption.

**Fix:** The file is set aside only if it can be read whole and fails `quick_check`. A fault then stays in `status`.

**Test:** The script of this name.

**Cost and limits:** Two passes over the file after such an error.
