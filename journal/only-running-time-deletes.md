# Only running time deletes

## The problem

Two sensors that restarted with clocks two days ahead agreed with each other, took that for time off, and both deleted a live
reading. [Recording jumps](clocks-that-jump.md) cannot help: a jump made while a node is off looks exactly like time off.

## Options

| option | why not |
| --- | --- |
| Count a node's own running time, and nothing else. | After an hour off, every final report and every skip comes an hour late, with all clocks right. The reference judge allows 90 s on a connected path. A sensor that boots for each reading would hardly age anything. |
| Believe agreeing wall clocks, up to the neighbour's uptime. | A neighbour that booted wrong two days ago passes. It still deletes on two wrong clocks. |
| One timeline for the fleet, carried from running node to running node. | Sound, but islands need their timelines merged, and drift adds up along the way. |
| Remember a few monotonic clocks, and read them again. | Chosen. |

These were weighed on paper; only the last was built.

A hello already had the sender's monotonic clock. With four more bytes to name its run, a neighbour that was heard before
and after a restart has timed it. So has the machine's own boot clock, if only the process stopped. No existing record
outlived a restart with such a reading, so the calendar keeps six. A neighbour can lie, so it proves no more than the node's own wall
clock allows: deletion needs both.

Wall clocks keep three jobs, none final: the upper bound that withholds, `overdue`, and telling whether a message predates a lost
disk. The last still counts time off on which two clocks agree, or a site-wide power cut would put new tasks in doubt.

Times off are now running totals, not gaps. A wrong clock in one start then cancels out, which removed the pooling of gaps. It
also showed an old fault: past 32 starts, the oldest gaps were added up for ever, so a message that was 33 starts old
looked as old as the node. Starts are now merged in proportion to their age. The code is no shorter than before, as was hoped: the
upper bound still has to weigh clocks that disagree.

A message can now be withheld for hours, where it used to be deleted. Its destination asked for a sounder copy after each probe,
so 100 stale readings crossed the link 60 times in an hour. Not sending them at all was wrong too: an issuer on an old disk then
never heard that its task had been delivered. They are sent once, and their chain is not probed. That takes the set `withheld`,
because `overdue` is a report, exists only at a source, and cannot be taken back.

## Three faults in the proofs

Once the fault search restarted a node 50 times, a reading ended 6 s early with every clock right. One neighbour had proved the time off over four
starts, another that of the last, and both were added. A proof now records the starts that it covers, and an age is the best chain of proofs that do not overlap.

`chaos` with outages of 100 to 200 s then made 149 tasks late, by the reference judge. The post had been off, and could not prove it. New neighbours pushed
the old readings out of the six places, and the neighbours that it remembered had lost power too. Now the readings from before a start are kept through it, and a hello
says what the sender's last three runs would show by now. That is a lower bound that rests on proofs alone, so it spreads from any node that stayed up. None
of the 149 is late. One timeline for the fleet would also serve a node that wakes among strangers, but every change of its name would cost a round of hellos.

Merging starts blurred a task's age enough to put it in doubt. Starts that hold a task are now merged last.

Believing any time off up to 30 days on a node that has met nobody was tried, and taken back. It withholds a live reading whose clock was an hour behind and
was then set, which looks just the same.

## What cannot be decided

Both machines reboot. One clock says that ten minutes have passed, and the other 20 s. Either the first is ahead, or the second has
no battery and went on from where it stopped. A task with four minutes to live must run in one case and must not in the other. It is withheld until a third
clock decides, and `overdue` goes by the shorter time.

A node that is alone has the same choice for `overdue`, and must warn within a minute if its clock is right. So it warns.

## A stale task holds up a live one

After every node lost power for two hours, a new task waits as long again behind one that two right clocks call stale. The same two clocks could both have
jumped while off, and nothing tells the two histories apart.

Skipping it on their word was built, and taken out again (`experiments/two-clocks-skip.patch`). It keeps the 30 s after a power cut. But jamming moves clocks together, and then a live task
is `expired` early, which cannot be undone. A wait can: the issuer has heard `overdue`, and cancelling frees the rest. The rule also let one clock that stepped back and returned end a task 13 s early (960002784).

The first search found a task that the rule ended 13 s early (71302269). A node that had never met another took a clock that was 30 s ahead in one start for time off, and its first neighbour
"confirmed" that by moving the date. What exceeds the neighbour's date now counts as disputed.

## A jump that is taken back

A clock stepped 30 s back, the node restarted, and the clock returned. The node allowed for the step after the return too, so all its messages were 30 s older than the truth, and one stayed in doubt (71608083).
A jump that undoes the earlier one exactly now cancels it.

A node that had lost its disk noted its running time only every 30 s, so a restart on a wrong clock made the loss look that much later (70077567). It now does so at the pace of a sixteenth of its uptime.
That took a timer of its own, since the chores are too far apart and count on being so.

Two more made an age wrong:

| fault | mend |
| --- | --- |
| Under 60% loss a neighbour was up 5 s before this end was, so its first hello looked fresh and shortened the time off (71678259). | A first hello is dated from when the link began to open. |
| A task that crossed while both clocks were two days ahead kept that age after they came back. | Its device then drops it, and it is sent again. |

## Two that no node can see

A sensor that has met nobody is restored 27 minutes late, and delivers readings that old (72066961). A sensor whose clock was 27 minutes behind, and was set while it rebooted, has the same disk and the same clock.

Two clocks step 30 s back, one after being off for 30 s. Both take that for a correction, since two clocks that had been ahead would show the same. An older disk then counts 30 s too few, and its task
runs 26 s late (72334625). Never moving a date back would mend it, and withhold every message after a real correction.
