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

## It came back

**How it showed:** An operator pinched a tablet to zoom in on the button, or reached the button of an alert of 60 lines by
Tab. Neither had seen the word FIRE.

**Cause:** The first fix judged a row by its box. It compared that with the window, which a pinch does not change, and it
took a tall row for read once its two ends had been in sight.

**Fix:** `sight.js` follows the letters themselves. Each must have been within the visual viewport, with nothing over it,
for 700 ms. The rules for whole rows and for tall rows are gone.

**Test:** `tests/post/test_console_reading.py` tries a mouse, a finger and the keys at four sizes and three zooms, beside a
witness of its own. All twelve cases failed before. An older test jumped to the end of a long alert and expected to
acknowledge it, which was this bug, so it now scrolls through it.
