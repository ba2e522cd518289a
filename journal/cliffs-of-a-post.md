# The cliffs of a post

## The problem

A post that was quick with a day's readings fell off several cliffs with a season's. Each was work that grew with the backlog, and was done again for each item.

## What was done

All figures are single runs of a development build on a busy machine, so only the large ratios mean much.

| case | before | after | target |
| --- | --- | --- | --- |
| an alert behind 2 million readings | 67 s | under 0.5 s | 2 s |
| the memory of `post history` for an export of 736 MB | 751 MB | 24 MB | |
| bytes written for each byte of history, with 350 sensors | 16 | 4.4 | 5 |
| readings a second that a post takes from a backlog | 9,600 | **15,800** | 60,000 |
| the share of a core while a million messages wait for an MQTT consumer | 90% | **4.8%** | 2% |
| 10,000 messages through Python's `Outbox` | 94 s | **4.4 s** | 3 s |

The history now files a backlog's readings together, so that it writes a series once for many of them.

## What is left

- Each watcher decrypts and unpacks a reading for itself, and the reading is parsed twice on the node's thread. One shared watch, parsed on another thread, is the next step.
- While messages wait, the node still scans its whole inbox from time to time.
- Nothing was measured at ten times these sizes, nor the history's writes with 4,000 sensors.
