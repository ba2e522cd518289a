# Doubt that a wrong clock causes

## The problem

In six seeds a destination had lost its disk a minute or more before a message was accepted, and still put it in doubt. So a live task
waited for an operator, or a dead message never got `expired`. Each had a restart on a wrong clock. Shrunk, they showed two causes.

| seeds | cause | cure |
| --- | --- | --- |
| 615405, 931608, 2046853 | An idle node stores nothing, so minutes of running counted as possible time off. | It writes the time down. |
| 4009157 | The source asked while its age was a guess, and doubt was never taken back. | A confirmed age clears it. |

Seed 809995 passes with both, and was not traced to one.

## Options

| option | verdict |
| --- | --- |
| Compare the dates of the message and the loss | A wrong clock would then cause a second delivery. |
| Count from when the first copy left | An old disk at the source would not know that one had. |
| Write the time down every few seconds | A disk that never rests. |
| **Write it when a sixteenth of the uptime is unsaved** | Under 120 syncs on the first day, and under 15 on the second. |
| Ask nothing while the clock is a guess | Two clocks may disagree for good, and there would be no report at all. |
| **Say `in_doubt`, ask once more when the age is confirmed, and let that turn it into `expired`** | chosen |

My first version left the calendar to the next lazy commit, and a power cut lost up to 50 s of running time. It is now synced.

Taking doubt back is safe only if a message newer than the loss cannot have been served. Two kinds can. A retry inherits the doubt of its
first try, so it is left out. And an application can present a position from a lost disk after this start has served it, so the loss is then
dated at that moment. Only doubt about a message that is over is cleared: a live one is listed, and the application may be acting on it.

## What is left

**941725.** The destination goes back to an old disk on a clock an hour ahead, the clock returns, and it is then off for 74 s with no neighbour.
Only the sum of its two times off is confirmed, and the loss lies between them, so neither counts toward the time since the loss. The
jump that it saw would rule out all but one division of the sum. I did not use that, because the same lower bound deletes messages. The answer is `in_doubt`, which is true.

**6306541.** The two clocks are 30 s wrong in opposite directions and are set right as the issuer restarts, so a task from 45 s after the loss is put in doubt.
It failed before these changes too, and was shrunk but not traced.

**7038755.** A source starts on an empty disk, accepts a reading, and crashes before its application has read the reports. The position that
it is then shown comes from before the loss. Now take a copy of that same disk, let the node run on until the application has a final report, and restore
the copy. The disk is the same, and the position again names a start that it has never heard of. `overdue` is due in the first run, and takes
a final report back in the second. A position could name the disks that it has seen, but the final report can come from a third disk, to which a mirror returned the
message. Only a date could tell the runs apart, and that may be wrong. So the node stays silent, and the search still counts it as a failure.
