# A row's *Acknowledge* asked a senseless question

The tester of the posts' fixes, a model, found it before any release. [An earlier fix](a-fire-is-acknowledged-unseen.md) bred it.

**Showed as** a question after each press of a row's button. The alert stayed until the operator agreed.

**Cause.** Every action is given its subject and the button that was pressed. `acknowledge` had gained a second parameter, for a question, and took the button for one.

**Fix.** The action passes on only the ids. It costs nothing.

**Test.** `test_a_row_whose_words_are_out_of_sight_cannot_be_acknowledged` leaves questions open, and failed nine times of nine. The other tests missed it, because their page agrees to every question at once.
