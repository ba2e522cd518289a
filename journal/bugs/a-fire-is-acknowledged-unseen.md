# A fire was acknowledged unseen, or hidden by a question

**Found by:** the tester of the console, a model.

**How it showed:** A click on the edge of a hidden row's button acknowledged it, as did one on a button that had just
appeared. An open `confirm` stopped the page.

**Cause:** Only the head button checked what was in sight, and the delay was a style that skipped some rows and the
keyboard.

**Fix:** Every button calls one function, which demands that each row has stood still in sight for 700 ms. Questions are
part of the page.

**Test:** `tests/post/test_console_guard.py`. Every browser test now fails if the page opens a native box.

**Cost and limits:** A button waits 700 ms after scrolling too.
