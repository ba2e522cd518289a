# How the leads on the clients and the post ended

Models found all of these, most by reading. "Fixed" names its entry, as bugs/NAME.md.

| lead | end |
| --- | --- |
| One refused result holds up the runner's others | Fixed: runner-withholds-results-from-a-near-post. |
| Threads lapse each other's bookings | Fixed: threads-use-up-a-devices-bookings. |
| `group send` finds another group's bookings | Fixed: order-takes-another-groups-bookings. |
| An ended order with a refused member reads as a live repeat | Fixed: ended-order-is-called-a-live-repeat. |
| No Cancel button for a task in doubt | Fixed: doubted-task-has-no-cancel-button. |
| "1,040 1,041" is three nodes | Fixed: separators-are-read-as-more-nodes. |
| The post deletes files that it does not know | Fixed in `post/src/cupboard.rs`. |
| Python reports "not sent" after a try that had no answer | Mended, with no test of its own. The class that said so is not exported. |
| A delayed first try aborts a live upload | Not a bug. The upload is refused as `upload_interrupted`, and both clients repeat it under its booking. |
| The console keeps an unanswered task for ever | Not a bug. After a minute it says in red how old the try is, and the next Send is a new task. |
| A repeat under a key with another lifetime is the same message | Not a bug. The gateway relies on that, since its retries have less time left. |
| `recv` with a full disk for its position, or no output; `group send`'s exit status; a proxy's 502; `first_try`; a local file's error; a late generator | Fixed earlier, with recv-acknowledges-what-it-cannot-print, send-says-refused-of-a-delivered-message and late-generator-moves-the-position-back. |
| An alert or a picture in doubt is missed by the console | Fixed: pictures-are-not-kept. |
| `read_inbox(most=0)` in the middle of a page drops the rest from the record | Not a bug, by reading. The record sees the gap at the next read, and vouches for less. |
| A crash in the middle of an order leaves tasks as `unknown` | Not a bug. The order shows as `incomplete`, and a repeat completes it. |
| A caller that half-closes gets no reply; a path with a space gets a 400 with no JSON | Open. The first looks like a caller that has left, and the HTTP library gives the second. Nothing is lost. |
| Damage to the newest order's row lets its number be used again | Fixed: lost-order-lends-its-tasks-to-the-next. |
| Cancelling an order on a restored disk takes `unknown_message` for success | Open, not reproduced. |
| After a clock that was ahead, "heard … ago" leaves out time switched off | Open, after a fix that failed: time-off-is-lost-after-a-clock-was-ahead. |
| `recv --wait` of over an hour ends after one | Fixed: long-wait-ends-after-an-hour. |
| `post picture` does not flush | Mended earlier: its output has no buffer. |
| A plain `recv` leaves new tasks in doubt after a lost disk | Unavoidable: plain-recv-settles-no-doubt. |
| `group set g 1,040` means nodes 1 and 40 | Not a bug. Its help names commas as separators, and it prints how many members the group has. |
| After a restart or a lost disk, a result is taken for a task that was never served | Open, by design. The node cannot tell then, and refusing would lose true results. |
| A task that goes as a file has no words at the console; a late alert may get no place after a restart | Open. The console leaves those blank, and says nothing false. |

## Leads on libraries and system calls

| lead | end |
| --- | --- |
| `rtcwake` suspends after its alarm | Fixed: rtcwake-can-suspend-with-no-alarm-left. |
| A group's file key travels in the clear | Fixed: group-files-key-travels-plain-to-a-member-that-went-back. A member whose key is unknown was refused already. |
| A passing `EIO` makes `Outbox.alert` raise | Mended earlier, by reading: it catches every error of SQLite. |
| A relay can tell that a group's file was sent before | A limit, now in the manual. A retry after a lost disk needs the same key. |
| Timers for radios and for the outbox's retries count only time awake | Not reproduced, since that needs a real suspend. At 5% awake, a second becomes 20 s. |
| Neither helper calls `stay_awake` | Left. Each call replaces the last, so a helper's would cut short the application's own. |
