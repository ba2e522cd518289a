# A new fire waited minutes behind refused alarms, or behind repeats

- **Found by** the testers of paging and of peaks, both models.
- **How it showed.** After a restart, 240 refused alarms held a fire up for two minutes. The manual's MQTT consumer paged a burst of 100 four times
  over, and a new fire after 150 s.
- **Cause.** Tries were not saved, the oldest went first, and any failure slowed the whole outlet. MQTT repeated each alarm after 2 s, though its
  first copy was still in the consumer's queue.
- **Fix.** One line for each outlet decides the order and the pace. See [the design](../alarms-are-owed.md).
- **Test.** `a_new_fire_waits_for_no_backlog_…`, `a_slow_consumer_gets_few_repeats_…` and `what_a_consumers_queue_has_lost_…`.
- **Cost.** Alarms of different nodes no longer leave in the order of their arrival. A subscriber that never answers gets 16 new alarms a second.
