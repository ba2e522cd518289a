# Second copies were rationed by guesses

Six known losses (K11 to K16) and one stall (K56) had one cause: a fixed share, or a guess at what somebody wants, kept a message or a report from its second disk.
Each had a test that was expected to fail on 38d7da7. The refusal of readings has [its own file](window-for-readings.md).

## A backlog beyond 40% of the only neighbour (K11)

One flow could take 40% of a relay, mirrors included. The share now binds only what passes through, so one source's mirrors stop at 68%, like anyone's.
Seed 868012965 goes from 20 failed timings of 20 to none. **Cost:** one source can fill a neighbour to 68%, which is over the 55% at which that takes readings with no route.
Two sources could always do that. Other sources' first few readings still have room up to 77%.

## A file behind an overload (K13)

A file got a ninth of what backlog left, though its source was its only disk. Its only copy now takes turns with older readings, and shares their tier for only copies.

That alone was not enough: 60 kB took 56 to 70 s at 50 kbit/s. I guessed that the turns were unfair. In fact the *receiver* holds files to an eighth while it takes a backlog (`relay/backpressure.rs`).
A hold never stopped a mirror, but where the destination is the only neighbour there is no mirror. So what is due for a mirror and finds none now passes its destination's hold. The file takes 32 s.
**Cost:** a source's older readings get half of their air while its file has one disk. The workloads `flap` and `overrated`, which have files, give the same figures as before to the last digit.

**That exception was too wide.** Two files of 1 MB, from two other sensors, passed the post's hold at once, and a backlog that was itself on one disk took 18.4 s where it may take 11 (`files_from_other_neighbours_yield_a_posts_radio_to_a_backlog`).
A file now passes only 12 s into the meeting, which is the wait that a mirror has, and only if what is left needs under 18 s of the radio. A larger one misses the 30 s whatever is done, and thirty of them would take nearly all of a post's air.

## Unread messages beyond a share (K14, K15)

A destination cannot tell whether its unread messages still have keepers, so its mirrors get 25% of a neighbour and 15% of a carrier. Deleting those shares breaks the tests of room for others.

| design | verdict |
| --- | --- |
| The neighbour stores the excess and answers "refused" | Not built. The destination would pause 30 s after each window, and then offer the same pieces again. |
| It answers "taken", and may evict them | Not built. That is a false promise, and a destination would stop looking for a real mirror. |
| Spares make way for any other copy | Not built. A restart makes every spare owed, so a ferry that had rebooted would stay shut. |
| **The destination offers what nobody will mirror as an ordinary copy** | Kept. Nothing on the wire is new, and a neighbour of 0.4.0 takes them too, up to 42% even if it is a carrier. |

The destination remembers which copies are only spares. It goes on asking for a mirror, and offers the spares again every ten minutes, since they are evicted without a word.
They stop at 42% of a store, and at 32% of a carrier's, which must go on ferrying copies.

What is in doubt at first got no spares, because the notice of a doubt cleared them away. A holder now parks the spares that the destination gave it, as a keeper parks its copies, and takes no custody of them.
Of 90 doubts beside a store of 128 kB, 73 had a second disk, and now all do (`spares_of_doubts_…`, which failed before). A neighbour of 0.4.0 still drops them.

That fix bred two loops, since two more rules still cleared such spares away. The destination's own notice of the doubt made it forget that it had given them, so it offered them every 1.5 s (seed 850000394, at 20 timings of 20).
And a bulletin made the holder discard them, so they were sent again every two minutes (case 22767, at 19 timings of 80). Both rules now spare what is in doubt, and neither case fails at those timings.

That exposed a loop in case 855003731. A neighbour whose bulletin, from a lost disk, called the pieces delivered turned the offer down, and got it again 250 times a second.
A bulletin no longer overrules the destination, and the destination no longer offers below what a neighbour calls stale.

## Expiry reports that were never read (K16)

The node guessed that an application which had never read a report wanted none, and left them on one disk: 17,001 of 20,000 came back. It now refuses for them as for any others, and all come back.
The refusal has a cause of its own, `reports_unread`, since "the store is at its cap" was false. A program that wants none says so with `expiry_reports = false`, and then none is made, so that sensor never stops.
**Cost:** a program that never reads reports, on a node without that setting, is stopped in the end while its partition lasts. The refusal names the remedy.

At first it stayed stopped for good. On real processes, a sensor of 128 kB that had let 46,000 readings expire refused every reading after the heal, where 0.4.0 took them all. A delivered reading makes no report, so that refusal protected nothing.
A node whose application has never read a report now takes what asks for no receipt, if it has a route. Those that expire in spite of a route, say at a post whose application has stopped, add reports beyond the share, as on 0.4.0.

**That is a limit of any design that goes on taking readings.** Which readings expired is information that grows without bound, nobody ever takes it away, and a neighbour's room is finite. So the room runs out, however reports are packed.
Then take two histories that are alike until the next reading is accepted. In one it is delivered, and in the other its route fails a moment later. Accepting leaves a report on one disk in the second.
Refusing stops a healthy sensor for good in the first, and loses every later reading for the sake of reports that nobody has ever read. Taking one reading at a time as a probe would only slow the growth.

## Backlogs for burnt devices (K56)

Each backlog that did not fit took half of what a carrier had left, so behind five a task of 60 kB took five flights, and now takes one.

| design | verdict |
| --- | --- |
| All such backlogs share one half | Not built. The first keeps that half for its lifetime, and a live backlog behind it never boards. |
| A new copy evicts from the largest flow | Not built. It is the fairest, but a restart makes every spare owed, and drones restart often. |
| **The nth largest flow leaves n² times what it takes** | Kept. The product of n²/(n²+1) is 0.27, so any number leave about a quarter, and each of the first few gets some. |

Five backlogs take 64, 16, 7, 4 and 2 tasks. **Cost:** a live backlog behind a burnt one boards at an eighth of the room for each flight, where it had a quarter.
**Left.** Backlogs that each fit whole can still fill a carrier between them.

I first took the old test's failure, after the fix, for too little room. The task had arrived on the first flight. Its receipt takes four flights even with no burnt device, and the test allowed three.

## What no design can mend (K17 to K21)

- **Reports with no second copy.** A lifetime ends with no path needed, so a report can arise when no other disk is in reach or has room. Refusing cannot help, since the message was accepted earlier.
- **Frames that come 20 s late, for a reading or for 64 KiB.** Until a frame arrives, such a link looks like none, and a lone source must accept. A meeting and a copy take several round trips in a row, and every repeat can be late too. Repeats lower the odds and never end them.
- **More than a link can carry.** The two ends accepted 292 kB while apart, the link carries 266 kB, and neither knows which will burn. So something stays on one disk. The link moves only about 190 kB, so better links would narrow this, but an end that is given more than its half leaves the other's messages exposed.
- **A captured mirror.** It acts as an honest one until the source burns, which makes two lost disks.

## Tests that changed

| test | change | why |
| --- | --- | --- |
| `a_destination_leaves_a_small_neighbour_room_for_others_only_copies` | The bound of 20 to 32% is on what the neighbour owes, not on all that it holds. It then must also mirror 35% for another source. | The rest is now spares. The old test never tried the room. |
| `nor_do_those_for_five_burnt_devices` | Replaced by `nor_do_those_for_five_burnt_devices_or_for_twenty`: the task arrives on the first flight, and its receipt as soon as with no burnt device. | Three flights were too few for the receipt even with no burnt device. |
| `expiries_that_have_never_been_read_outlive_the_disk_however_many_they_are` | Over 5,000 must be accepted, as for receipts, and not all 20,000. The only refusal allowed is `reports_unread`. | It demanded the guess. A new test demands all 20,000 with the setting. |
