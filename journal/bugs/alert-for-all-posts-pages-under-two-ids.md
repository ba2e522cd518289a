# An alert for all posts paged under two ids

- **Found by** the tester of the alarms, a model.
- **How it showed.** The node refused the copy for one post, and the call was repeated under its key two seconds later. Each post then
  listed two alerts, and reminders went on after one was acknowledged.
- **Cause.** Posts know copies by the second of their acceptance, and the later copy had the time of the repeat. Its twin: the signature
  covers the source's uptime, so a drone listed the alert twice too.
- **Fix.** For an hour the node remembers when each alert for all posts was raised, by its key or first booking and its body
  (`outbox/siblings.rs`). A later copy takes that date and uptime. The date cannot be read from the sibling, which may have been delivered.
- **Still open** if the source restarts between the calls. Storing the time would not do, since the source's start is in the posts' print
  and under the signature. The copy would have to name its sibling's start, and a post of 0.7.0 would compute another print.
  `paging/alert-completed-after-a-restart-pages-under-two-ids.py` shows it.
- **Test.** `posts::a_copy_of_an_alert_that_was_refused_at_first_is_still_the_same_alert`, and the script of this name.
- **Cost.** About 50 bytes of memory for each such alert, for an hour. The later copy's lifetime still counts from its own acceptance.
