# An alarm is owed

## The problem

Testers of 0.7.0 found fourteen ways in which an alarm was lost, late or doubled. Each outlet had its own loop, every failure looked alike, each try was
rebuilt from the live picture, and a cap, a clock or a broker could end an alarm.

## Choices

| question | chosen | the other way, and its fault |
| --- | --- | --- |
| What is stored? | The name, place and times, at the first try. The words stay with the alert, which is kept. | The whole body would hold each alert's words five times with two outlets. An alarm that outlives its alert cannot be acknowledged. |
| Where is the pace decided? | In the picture, with no I/O, so that a seeded search plays it. One loop makes the tries. | In each outlet's loop, where no test in virtual time had reached. |
| Who goes first? | The least tried, then nodes in turn, then the newest. | Oldest first puts a new fire behind a front. Newest first lets one noisy sensor starve a slow pager. |
| Which alarm probes an outlet that fails? | By turns the next in line and the newest. | By the line alone, a fire that had failed once waited behind 2,000 that had never been tried, at two a second. The test showed that. |
| When does MQTT repeat? | Once the consumer has answered a later alarm, or has been quiet. At first only the last is repeated, since its answer shows what was lost. | A strict window would let a consumer that never answers stop all paging. |
| Does an acknowledgement end a first alarm? | Only once a try has reached the recipient. | Always: a program that logs incidents would lose those of its outage. Never: a slow pager is called without end. |
| What shows a fault? | The age of what waits. | An outlet's word, which was silent when nobody subscribed. |

With a consumer that takes 0.5 s for a page, a burst of 100 and one later fire give 101 pages in virtual time. On real processes 0.7.0 gave about 400.

On real processes, a front of 12,000 alerts was paged whole through four kills of the post and three outages of the pager, in one run: 12,010 pages under
12,000 ids. The property test held on 3,000 further seeds, from 1000.
