# A second fire was hidden behind the first

**Found by** the tester of the clients and posts, a model. A fire raised no alert hours after an acknowledged one, if the cool readings between them
had gone to another post.

**Cause.** Consecutive numbers were taken as proof that the post had missed nothing, however long the gap. Each destination has its own numbers.

**Fix.** No spell bridges more than 90 minutes without a reading that meets the rule.

**Tried, and wrong guesses.** Trusting only the flow for any post was rejected, since every slow sensor that names its post would then repeat its
alert.

**Test.** `a_fire_hours_after_the_last_has_its_own_alert_though_no_clear_reading_came`.

**Cost.** A node that reports less often than that raises an alert with each hot reading. Within 90 minutes the two fires are still one.
