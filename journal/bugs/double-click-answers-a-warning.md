# A double click answered a warning, and a task ran twice

**Found by** the tester of the console, a model.

**How it showed.** The first click on Send brought the warning of a near-repeat, and the second confirmed it. The same held
for "Nothing new was sent. Send again for a new task".

**Cause.** A warning counted as given as soon as it was in the page.

**Fix.** After any warning, Send rests for as long as a new alert's button does. It also ignores the second click of a double
click and a key that is held down, since either can outlast that.

**Test.** `test_the_second_half_of_a_double_press_does_not_answer_a_warning`.
