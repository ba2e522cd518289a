# The console acts only on what the operator can see

An operator's hour in Chromium, on 12 real nodes, found seven wrong answers in 0.4.0's page. All 29 cases of `test_console_sight.py`
and `test_console_resend.py` fail against that release.

## An alert was acknowledged unseen

The banner held four rows and scrolled in silence, and "Acknowledge all" covered the rest.

| option | outcome |
| --- | --- |
| Newest on top | Four later alerts push a fire out just as well. Nothing in a message says which is worst. Not built. |
| Remember the rows that have been on the screen | A row that passed while the operator was away would count as seen. Not built. |
| The button covers the rows that are wholly in sight now | Chosen. A line counts the others and quotes the newest. |

The cost is that a flood of different alerts takes a press for each screenful. "Show more" gives the rows 70% of the screen, from 30%.
A long alert has no scroll box of its own any more, and its button is at its end. The first version counted a row as hidden when only
its padding was cut, which the tests passed and a screenshot showed.

## A resend made a second task

The browser found an earlier try by its exact JSON, so a line break, or `3 2` for `2, 3`, was a new task. Ignoring all spaces would
join `go 1 23` with `go 12 3`, and drop a real task. So there are two tiers. What reads the same is a repeat, and goes with the first
try's bytes. What has the same letters, for recipients that may overlap, is held back once with a warning. Other words are a new task.
An order's size now comes from the post's reply, and not from the group.

## A dead post was silent

The title and the sound follow the time since the last answer, whatever its cause. That covers a changed token too. A node that hangs
behind a live web server shows in the age of its last status. Silencing lasts for one outage, because an operator who turned the sound
off for it would leave it off.

## What a second reader broke

- A replaced post numbers its alerts from 0 again. A page whose question was still open then acknowledged a new fire. The page now names alerts by id,
  which costs about 30 bytes for each waiting alert in each poll. `through` and `numbers` stay for programs, and have the same weakness.
- The hang above was tested with a mock. A node whose store is really away still gives its status, so the page said "live" while an alert waited outside.
  A fault of the disk now counts as lost contact.

## A number that was given out again

The page goes by ids, but `post acknowledge` and Python's `acknowledge_alerts` went by a count, which a replaced or restored post begins again. An old number then silenced a fire that nobody had seen.

| option | why not, or why |
| --- | --- |
| Have the command take an id | It leaves every program of 0.4.0 as it was. And a restored post can have the same alert behind other ones. |
| Start each folder at a random number | A restored folder still repeats itself. |
| **End each number in six digits of a hash of the last number and the alert's id, and refuse a `through` that is not listed** | Chosen. Numbers still rise, so old programs work and are protected too. An old number passes once in a million. |

Numbers are now seven digits or more. Tests that took the first alert's number to be 0 now ask the post for it.

## Tests that changed

- `test_an_alert_that_nobody_reads_stays_on_top_…` cleared 59 rows with one "Acknowledge all", which is the fault. It now
  acknowledges them by the screenful, and keeps every assertion.
