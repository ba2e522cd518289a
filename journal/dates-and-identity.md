# No date may decide identity

## The problem

Three ways to deliver a message twice were known, each after its destination had lost its disk.

- A booking carried a date. One that was too late made the retry look newer than the loss (K30).
- The retry's own date could be too early, on a clock that had stood still (K31).
- Ages travel unsealed, so a captured relay could replay an old message as new (K32; [the first look](bugs/understated-age-delivers-twice.md)).

## Bookings

A booking now holds a second of its start's steady time. The calendar names its last eight starts by their epochs, so a disk that knows the start can time the retry. Any other cannot, and says so.

| choice | why |
| --- | --- |
| The text form is unchanged | A booking of 0.3.0 or 0.4.0 names a start that no calendar knows, so its date is never read. No migration is needed. |
| Eight starts, not three | The trial patch failed a test of five restarts. Each name costs about 12 bytes of calendar. A retry that is accepted on a guess notes a moment on this disk, so later restarts do not count. |
| Running time that the disk missed is taken off | The trial clamped the booking to the disk's last record, which made it up to a sixteenth of the uptime too old. |
| A booking waits for its start's first commit | Seed 170000024: that commit failed, so the next start had never heard of the one that booked. |

The cost is that a retry from a lost disk, or under a booking of an earlier release, is in doubt at any destination that has ever lost one. Of 5,800 seeds, only 170000024 failed once the checker allowed that.

## The sealed date

The destination widens a message's age until it allows for the date, and uses the result only to decide doubt. So a wrong date withholds and deletes nothing, and the source can clear the doubt.

I first meant to date only readings. But a source clears a doubt by the age of the *question*, and a destination calls a task expired by the age of the *cancellation*. A captor can falsify either, so those two controls are dated too. Each has a test in `tests/ages.rs`.

| form | a lone reading | each more in a run | verdict |
| --- | --- | --- | --- |
| An extension | 7 bytes | about 15, since heads are no longer shared | kept for 0.4.0, and as what is sealed |
| Rounded to a minute | 7 | about half that | The captor gets the minute, or honest messages are doubted for it. |
| Three bytes, modulo 194 days | 6 | the same | The captor waits. |
| **A flag and four bytes, then steps** | 4 | 0 or 1 | chosen, where the taker's hello or want list says that it reads them |

These sizes are counted from the layouts. The seal covers the long form whatever is sent, so later work may send the date as a step from the hello's, in a byte or two.
The index entry stays at 48 bytes. A source's record does not grow, since it had a date already. Before that was shared, a small store took too few readings for `readings_for_a_post_that_is_lost…`. A relay's record grows by 4 bytes.

What is left: a date that is wrong at either end, the last 3.5 s before the new disk's start, and messages that 0.4.0 sealed.

## What a wrong date cost

A second reader gave one node a clock that was 700 days out, and sent an alert a day after the post had lost its disk. With the source behind or the post ahead, every message was in doubt, for as
long as the clocks stayed so. A live path cleared that in a round trip. An alert that a truck brought from a burnt sensor was never delivered. One blackout did the same to a board with no battery, if its post came back with a new disk.

| change | what it gains by itself | what it costs |
| --- | --- | --- |
| The date is disregarded on what comes straight from the start that accepted it. No relay has had its age, and one monotonic clock timed it. | Seeds 620007796, 620010379 and 872000500 pass. | A piece that comes back to its source must count a hop. The mark is in memory, so a restart brings the doubt back. |
| A source seals no date that is before its enrolment, or while it has no battery and has lost track. | Both carried alerts are delivered. | A captor can replay those messages after a lost disk, as in 0.4.0. |
| Seal a neighbour's date if it is later. Not built. | A source that is only a little behind. | The captor is often that neighbour, and could switch the guard off. |

A relayed message is still in doubt until its source answers, if the destination's date is ahead or the source's is behind unnoticed (`a_post_whose_clock_is_ahead…`, and seed 872004690 for a task).
That looks just like a replay. By reading, the same holds with no lost disk where the destination has had to forget a start of that source, and there no answer clears it.
Seed 872004597 has no wrong clock: its messages are retries from a restored disk.

## Tests that changed

- Two tests that were expected to fail are plain: `nor_if_it_was_booked_on_a_clock_that_was_ahead` and `a_replay_that_is_made_to_look_new…`.
- The checker allows doubt, and the delays that follow from it, for a retry whose source lost the booking's start between its tries (`Troubles::doubted_from_s`). False reports and second deliveries are judged as before. The cases 860002531 and 73045866 now pass by that rule, where they had demanded a booking's date.
- The scripted rogue reads pieces only after a run's header, since a hello now ends in a byte.

## What the new bytes shook loose

- A backup whose last segment had just ended was not seen as overlaid, and its source said `overdue` after `delivered`. That was 12 backlogs of 400, with or without dates, and the test tried every twentieth. It is mended, and the test tries them all.
- `an_overloaded_channel_leaves_no_backlog_on_one_disk` failed for about half of 12 other seeds, with or without dates.
- `readings_seldom_miss_their_second_disk…` allows 7 misses in 100 seeds. In 1,000, 0.4.0 has 95 and this change 86. The first hundred had 5 and 9. I left it as it was.
