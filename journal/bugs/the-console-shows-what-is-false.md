# The console hid or misstated values

**Found by:** the tester of the console, a model.

**How it showed:** An alert in Latin-1 was "not text", a failed task was green, 123456789 was 123456800, and a restart
lost the map's colours.

**Cause:** Only UTF-8 was read, `failed` was listed with `done`, numbers had seven digits, and only the last reading was
recalled.

**Fix:** Each is corrected where it lay. The colours come from the history's last hour.

**Test:** `tests/post/test_console_guard.py` and `test_console_figures.py`.

**Cost and limits:** A start reads the last hour of the history.
