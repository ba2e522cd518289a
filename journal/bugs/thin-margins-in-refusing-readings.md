# Thin margins in refusing readings

Encryption added 4 bytes to each piece. That moved the timings of three tests onto weaknesses that were there before. The tests are unchanged.

| test | cause | fix | before | after |
| --- | --- | --- | --- | --- |
| `no_reading_is_late_for_its_second_disk_at_any_moment_of_an_overload` | The first readings of an overload are fresh, and fresh ones go newest first. The oldest waited until it was stale, at 28 s. | A refusal for want of air ends the freshness of the flow's readings. | At 10 kbit/s, 7 of 60 timings had 30 s or more on one disk, and most 25 s. | The worst of 60 is 16 s. |
| `a_source_on_idle_air_keeps_no_reading_waiting` | One late frame had a radio of 100 Mbit/s gauged far too slow, and the node took that for the most that it could carry. | That bound is the configured rate until six pairs have been timed. The link paces as before. | 13 of 300 timings failed. | None does. |
| `none_of_those_five_takes_its_applications_whole_queue` | On a full channel ten round trips are long, so a source waited up to 20 s before it judged its rate. | On full air it judges after 4 s. | 113 readings on one disk, at 1 of 80 timings | |
| the same | A source that was starved for 12 s found its radio idle, and took its whole queue. | While it is metered and a neighbour is still taking, the air counts as short. | 334, at the same timing, with only the fix above | The test's 12 timings pass. |

Neither of the last two fixes passes that timing alone. I first blamed the larger stored record for the first row; it only made runs of three readings where there had been four.

Shorthand later moved the same test onto a third cause, with 104 readings on one disk at timing 3. A source that was starved from its first second had never refused, and found its radio idle.
The rule for that case held only on links with a round trip under 400 ms, which a few queued frames exceed at 50 kbit/s. The airtime of 4 kB no longer counts toward that, and the 12 timings pass.

A radio that is set far too fast is now believed until its sixth pair, so a source may accept more in its first seconds. The tests of such radios pass.
