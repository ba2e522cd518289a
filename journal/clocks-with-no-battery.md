# Who may vouch for time off

## The problem

A board with no battery resumes from the time at which it stopped. Two of them agreed that no time had passed, and a task of 120 s ran at 315 s (K22). The checker excused it.
Two clocks that stepped back alike put a confirmed date back, which shortened a later time off (K23). The console read the wall clock for itself (K29).

## Batteries

A hello says whether its sender has a battery, or has none and has lost track. A node with none takes its time off only from a stopwatch, a confirmed date or a battery. Until then its older tasks wait, are named, and can be cancelled.

| question | answer |
| --- | --- |
| How does a node know? | Finding `/sys/class/rtc` is not enough, since many boards have the chip and no cell. The chip must show the system's time at this start. No chip means no battery. This was tested only on made-up folders. |
| Are readings held back too? | No. A fleet with no battery would lose its whole backlog in every blackout, so as to avoid a late reading. |
| One battery among many boards? | They take its time, and it hears that echoed. Otherwise their clocks never agree, and all guess for ever. |
| No battery at all? | The blackout stays unknown. But every later restart would then be a guess too, so a stopwatch that times one gives the earlier gap up as unknown, and the node goes on with no confirmed date. |
| Is one bit enough? | No. A new disk on a stopped clock would agree with its neighbour, call that confirmed, and hand it back. So "lost" is a state of its own. |

With no battery but the posts', 1,500 seeds all pass. With none at all, 34 fail and none loses anything or answers wrongly: tasks wait for a cancellation, and are offered again meanwhile.

My first version still ran the stale task, just after a third node had supplied the right time. The rule that two clocks which were ahead have come back fits two stopped clocks exactly. It now needs a battery, or a jump that was seen.

## What a second reader found

A virtual machine with no hardware clock counted as having no battery. With plain settings and right clocks, a reboot of all three nodes then withheld every task, old and new, where 0.4.0 ran them all.
Two blackout runs of the outside audit left 235 and 61 tasks stuck. Such a machine takes its host's time through `kvm-clock`, which is as good as an emulated chip, so it now counts as having a battery.
Real boards with no battery keep that cost.

Could a clock that shows a long time off be believed, since it has not stood still? No: running time that an idle node never wrote down looks the same.

One more cost stays. If no node has a battery, the age of a backlog from before a blackout is never known. A post that has ever lost its disk holds all of it in doubt, and its sources cannot clear that
(`a_backlog_outlasts_a_blackout_with_no_battery…`). Its twin is a source that was off for longer, while the post's old disk had those messages.

A board with no battery also takes the word of one battery clock that has come back from the cut far ahead, and withholds its backlog (`nor_does_a_board_with_none`). With a battery of its own it goes by the shorter time off.
The twin is a cut that was that long. A bound on what it believes would have last season's readings delivered as fresh, so this stays.

## A confirmed date never goes back

By itself this mends case 72334625. In the trial it cost a live reading 150 s after a true correction, since the date that was ahead was passed on. So a node whose wall clock and neighbour both dispute its date keeps it, and stops calling it confirmed. Both cases then pass 20 timings of 20.

| `true-correction.jsonl`, in the timings that meet the wrong date first | the reading comes after |
| --- | --- |
| 0.4.0 | 1 s |
| the date stays, and is passed on | 152 s, which fails 9 of 20 |
| the date stays, and is not called confirmed | 47 s. I did not trace that wait |

## The console

The post keeps a bookmark of the node's time, and asks how long ago that was before it dates anything.

| option | fault |
| --- | --- |
| Leap whenever the time off is learnt | An alert that came meanwhile would look a day old. |
| Keep the gap apart, and add it to each age | A message that was accepted during the gap would get it twice. |
| Count only what is proven | A post with a right clock that sends a task before it meets anybody would lose its time off for good. |
| **Take the node's least guess, leap only until news is dated, and otherwise say "at least"** | chosen |

## What no design can do

I checked five arguments, and all hold. In each, two histories leave the same disks and clocks.

- Every battery clock in reach loses the time off (K24). Its twin is a quick reboot. A task is late in one and alive in the other.
- A first start's clock is behind, and is set while off (K25, K26). Its twin is a right clock and a longer time off. Only the date of the credentials can tell, and is used.
- No running clock timed the cut (K27, K28). Its twin is that all clocks jumped, when the old task is alive and may not be passed. It may be withheld, but not ended.

## Tests that changed

- The checker excuses a late task only by the time off of a wrong clock that has a battery.
- `time-off-is-lost-after-a-clock-was-ahead.py` moved the clock within one boot, and demanded that this count as time off. `test_post_clock.py` does the same across faked power cuts, with the same bounds, and demands that a move within one boot counts for nothing.
- The upgrade tests and `run` set `battery_clock = true`, since their clocks do run on.
