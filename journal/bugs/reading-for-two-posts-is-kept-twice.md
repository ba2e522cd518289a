# A reading for two posts is kept twice

**Found by** a tester, a model, once. Three readings that a program sent to each of two posts left six rows.

**Cause.** They are six messages. Only an alert can go to all posts in one call. A post keeps its own message, and the other post's as hearsay.

**Tried, and taken out.** 64c8bdd1 took a reading for another post for a copy if it had the same figures within 10 s. A second tester, a model, sent a steady
value to two posts by turns, every 5 s, and the history kept 6 readings of 12. The post's own reading could also take the other's time, up to 10 s earlier.

**Why no rule tells them apart.** A program that sends each reading twice, and one that takes turns at twice the pace, give the same ids, numbers and bodies.
A shorter window, or the sealed date, only moves the pace at which readings are lost. A row too many loses nothing, so the history has one for each message.

**Tests.** `equal_readings_that_go_to_two_posts_by_turns_have_a_row_each_however_often_they_come`, and `equal-readings-by-turns-are-dropped.py`.
