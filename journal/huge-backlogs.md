# Backlogs that freeze or outgrow a node

## Mixed lifetimes

With every other one of 288,000 readings ending at once, a real node answered nothing for 27 s, and for 40 s on a loaded machine. Each message was dropped by itself, from the middle of a
deque and of several range sets, so each shifted megabytes. With one lifetime, each comes off the front.

A tree for the pieces would have cost memory and time on every path. Now the messages that end together are dropped together, in one pass, and range sets merge
when more than 16 ranges change. A sweep ends at most 16,384 before the node serves others. The longest wait fell to about half a second on the same loaded machine.

## Memory

A million keyed readings took 121 MB. Under a limit of 160 MB the node accepted them all, and aborted when it restarted or as they expired. So the cost of holding a
message is the wrong figure: a node's own reading becomes a note and a report when it ends, and a restart reads every note at once. It can refuse neither.

| option | verdict |
| --- | --- |
| Fallible allocation | The failure comes at a step that cannot refuse, and a control group kills without failing any. |
| Watch the resident size | Blind to what accepted messages will take later, and to the simulator. |
| Lower the store's cap | It must assume empty bodies, and would refuse files that take little memory. |
| **Count each record at the most that it can come to take, against the store's own levels** | Chosen. Tasks, alerts and bookkeeping keep their margins with no new rule. |

Under `ulimit -d` of 160 MB the node now refuses at 147,570 readings, and peaks at 86 MB through their expiry and two restarts. That leaves much unused.
Smaller notes for overdue readings, a run of them to a note, would let it hold several times more.
