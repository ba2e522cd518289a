# Clear readings at another post

## The problem

Under a rule with a gap, hot readings within the gap are one fire unless a clear one parts them. Posts share only a node's latest reading. So if the clear one went to a
post that was apart, the second fire had no alert, then or later.

## Options

| option | result |
| --- | --- |
| Join no readings while any post is out of reach. Not built. | One of twelve posts is often away, so a gap would seldom work. A clear reading that a drone brings late stays unknown too. |
| Share every clear reading. Not built. | It puts the whole fleet's readings among the alerts, which cross narrow links first. |
| **Let a missing number part them,** in a flow for any post. | The second fire has its alert at once, with the posts still apart. It does nothing for `best_post`, whose flows have no holes. |
| Tell the first clear reading after each burst that only another post has judged. | It hid a fire at the sixth seed. The other post may have joined its burst to one of ours. |
| Tell the first clear reading after any burst. | It still hid one. The other post had withdrawn that alert in favour of a later one, so nobody knew of its burst. |
| **Tell the nearest clear reading on each side of every burst.** | The other post then raises the next alert, which brings the next lull, and so on. It costs two small facts for each fire. |

The two in bold are in. The search also showed that a post must not withdraw another's alert under a gap, since it could not raise that again. A lull goes as a reading under an alert's key, since a post of 0.6.0 would refuse a whole packet with a new kind of fact.

A lost or late reading for any post now repeats an alert, which is withdrawn if the reading comes.

**Tests.** `no_fire_is_hidden_under_a_gap_whichever_posts_had_its_clear_readings` plays 2,000 seeds of both kinds of flow, at three paces, in and out of order.
