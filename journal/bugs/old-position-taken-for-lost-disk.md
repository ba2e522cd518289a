# A true position was taken for a lost disk

**Found by** the tester of order, doubt and clocks, a model.

**Showed as** live tasks in doubt on a healthy node, once an application presented a position from 24 starts ago.

**Cause.** A log remembers 24 starts, and called a position from any other foreign.

**Fix.** A position now names the first start that served a reader on its disk, which is never forgotten, and one of the oldest starts that the log then remembered. An unknown start is from long ago if the first matches, the elder is forgotten too, and the position lies within what the oldest remembered start had reached.

Comparing indexes alone would have taken a position from a wiped disk in between for an old one, and missed a restored disk that had served nothing new. A counter of starts would have needed a new note; the elder needs none.

**Test.** `positions::a_position_from_any_number_of_restarts_ago_shows_no_lost_disk`. The next test there shows that an old disk is still seen.

**Cost.** A position's text is about 30 characters longer. One that 0.3.0 handed out has no such names, so it is still foreign after 24 starts.
