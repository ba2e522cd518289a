# A mirror missed a notice that came just after an announcement

**Found by** the fault search, in seed 11000102150. A mirror still owed a delivered cancellation at the end.

**Cause.** The announcement made the source start afresh, and so forget its mirror. The notice came before it had offered the piece again, and was passed to nobody.

**Fix.** The source remembers which neighbour keeps an old copy (`Exchange::keeps_old`), and passes it the notice.

**Test.** The shrunk case of that number, which failed at 4 timings of 20.

## The other seeds that the search with keys had left

None shows a loss or a false answer.

| seed | what it shows |
| --- | --- |
| 11000000768, 11000101408 | A message that is newer than a lost disk stays in doubt, which is a known issue. Both also fail at some timings with their changes of keys taken out. |
| 11000201124 | A wiped post offers a delivered file for any post once more, minutes later. That too needs no change of keys. |
| 11000101824 | It now passes at all of 40 timings. |
