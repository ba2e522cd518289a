# A post's history is ordered by time, and summed up by the hour

## The problem

A sensor that rose from 30 to 100 degrees had the same green dot as the rest. The targets were a season of each numeric field, 1,330 readings a second in one core, and a week's chart in 200 ms.

A season of the fleet is 2 billion readings of 13 fields. No cap that suits a post holds them, so old readings must become summaries.

## Options

Only the last was built. The figures for the others are arithmetic.

| layout | cost |
| --- | --- |
| a row for each field | 17,000 inserts a second at the target, and several times the bytes |
| a row for each reading, ordered by node | each reading dirties a page of its own: 90 GB of writes a day at 133 a second |
| summaries that are updated with each reading | 4,000 long rows are rewritten every 30 s |
| a row for each reading, ordered by minute and then node, with hours summed up once they are over | a chart takes one seek for each minute, or each hour |

SQLite was chosen over a store of keys and values for its readers that never block the writer, and because an operator can salvage a damaged file with common tools. It adds about a minute to a first build.

The archive watches the inbox by itself, and saves its vantage in the same transaction as the readings. Writing it with the picture would have put SQLite between a task and its acceptance. The price is that the node reads each entry once more.

## Figures

They are from a busy machine, in the optimised dev profile, with the file in the page cache.

| | |
| --- | --- |
| a real post held to one core, with 14 sensors, an application and a rule (`tests/post/intake.py`) | 1,330 readings a second in 23% of the core, none missing |
| 4,000 sensors at that rate, without the node (`cargo bench -p embermesh-post --bench history`) | 9.7% for the picture and its ledger, 4.7% for the history |
| a reading of 13 fields | 79 bytes |
| a week of all of a node's fields, by the hour | 1.6 ms, at worst 9.7 |
| a day | 9 ms, at worst 16 |
| a week of 20,000 single readings | 83 ms, at worst 105 |

## What failed

- After a crash the archive reads old entries again. The post took them for news, and fixed its clock before a neighbour had said how long it had been off. `test_post_clock.py` caught it. The archive now waits for the clock.
- A chart's caption first gave the last point's mean, which read "about 64" for a sensor at 100. It now gives the range.
