# A test tapped a row that it kept moving

**Found by** a full run of CI. `test_an_alert_that_nobody_reads_stays_on_top…` waited two minutes for a button. It passed 15 of 15 runs by itself.

**Cause.** The test was at fault. A row's button works only once the row has stood still for 700 ms. Playwright tries a tap again every 500 ms, and
scrolls the row to another place for each try. So once one try had failed, all did. A tap on a row that is out of sight shows this at once: the list
was scrolled 35 times in 20 s.

**Fix.** Every test acknowledges through `press_when_live`, which scrolls as a person would, waits until the button is under the finger, and touches
the screen there. What the tests assert is unchanged.

**Tried, and wrong guesses.** An earlier mend waited for the button before Playwright's tap. That made the first try fail less often, and left the loop.
