# One slow question left a new message in doubt for good

**Found by** the fault search, seeds 860002503 and 5033000946.

**How it showed.** A message was accepted 13 s after its destination's lost disk, and expired on its way. The question about it seemed to have taken 26 s, because a hello had been that late.
So the message might have been older than the loss. The answer was `in_doubt`, and the source asked no more.

**Fix.** The destination can see when only the question's own time on its way causes the doubt. It records the doubt, so that later tasks go on, and leaves it out of its answer.
The source then asks again, as it does about anything unanswered, and a quicker question turns the doubt into `expired`. After five such answers in a flow it says `in_doubt`. The wire is the same.

| timings of 100 that fail, in the shrunk cases | 860002503 | 5033000946 |
| --- | --- | --- |
| before | 10 | 6 |
| The source asks twice about every doubt (`experiments/ask-twice-about-a-doubt.patch`). | 10, of which 2 clear later | 1 |
| The destination puts off its answer. | 0 | 2 |

**Test.** `a_question_that_seems_slow_on_its_way_leaves_nothing_new_in_doubt`. A first test paused the destination while the question came, and passed without the fix too.

**Wrong guesses.** At first any time on the way counted, as in the table. In seed 850001356 a link has a delay of 1 s and a task is only 0.8 s newer than the loss, so its source asked in vain for five minutes.
Putting off only four answers mended that seed, but brought back all ten failures of 860002503. So the first 3 s on the way now do not count.

**Cost.** Where every question is that slow, `in_doubt` comes five questions later, which is about five minutes on a connected path.

**What is left.** The case `reading-in-doubt-behind-a-slow-backlog` is hardly changed: it has such a doubt at 4 timings of 100, against 5.
