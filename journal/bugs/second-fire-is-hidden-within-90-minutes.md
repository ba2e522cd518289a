# A second fire within 90 minutes raised no alert

**Found by** the tester of the clients and posts, a model. [The bound on a spell](second-fire-is-hidden-after-another-post.md) had left this part open.

**Cause.** Two hot readings counted as one fire unless the post had seen a cool value or a gap in their numbers. That is a guess in two cases. A sensor
may leave the field out when all is well, and its readings for another post have numbers of their own.

**Fix.** Hot readings that are over ten minutes apart are one fire only if the post knows that no other reading lies between them. A reading without the
field counts as cool. Numbers are proof in the flow for any post, or at the flow's own post if it has reached all the others since the reading was taken.

**Tests.** `so_has_one_within_the_hour`, and `a_second_fire_raises_an_alert_although_the_cool_readings_went_to_a_post_that_was_apart`. The model in the test
of shuffled arrivals now counts a reading without the field as cool too, and so demands more alerts.

**Rejected.** A missing field could count as cool only for a sensor that has never given a cool value. But one that gives `smoke` whenever it is above zero
does both. Alerting again only after an acknowledgement would make the alerts depend on the order of arrival.

**Cost.** This reverses an earlier choice, because a hidden fire is worse than a repeated alert. A sensor that gives its low battery hourly, between other
readings, raises an alert each hour. So does an hourly sensor that names its post, while any post is out of reach.

**What no design can tell.** A sensor that sends nothing between two hot readings looks like a slow sensor beside one fire. There the 90 minutes remain.
