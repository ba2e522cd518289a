# A second fire was hidden when the clear reading went to another post

**Found by** the tester of the clients and connectors, a model, on real processes, in two forms. 0.5.0 has both.

**How it showed.** A backlog had a hot reading for post 1, a clear one for post 2, and a hot one for post 1. The posts were joined, and the second fire raised no alert.
And a sensor that reported to two posts by turns had three evenly spaced fires, with one alert.

**Cause.** Post 1 guessed that no reading had gone elsewhere. In the first form it trusted joined posts to tell each other of every reading, but they tell only a node's latest.
In the second it trusted an even pace.

**Fix.** With several posts, being joined proves nothing about readings that came with a backlog. An even pace proves nothing for a day after the post has seen
the node turn to another post.

**Tests.** `two_peaks_in_a_backlog_are_two_fires_since_another_post_may_have_the_clear_reading`, `an_even_pace_joins_no_fires_of_a_sensor_that_is_known_to_take_turns_between_posts`,
and the script of this name.

**Cost.** A slow sensor that sends to a post's number, in a fleet with several posts, gets a second alert for a fire in its backlog. A third reading at the same pace withdraws it.
For a day after it had changed posts, each hot reading of a backlog could raise one, which [was narrowed](rules-fixes-hide-and-repeat-alerts.md).

**Still open.** `steady-pace-hides-a-second-fire.py` still fails, since its other post is off, and nothing tells post 1 that the sensor takes turns. Post 1 then has the very
same record as for one long fire, for which [twelve alerts](one-fire-raises-an-alert-for-each-reading.md) were a bug too. It could mend its guess later, if the other post told it of
clear readings that are not the latest. That needs a new kind of fact, and was not built.

The last tester, a model, showed the same with joined posts: a backlog that takes turns between them left three alerts for six fires, where 0.5.0 has one (`backlog-by-turns-hides-fires.py`).
