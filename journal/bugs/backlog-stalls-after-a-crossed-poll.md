# A backlog stalls on idle air after a poll has crossed its request

**Found by** a developer, a model, in trials of a LoRa valley's start. A backlog waited for up to 22 minutes.

**The cause.** The sender's answer to the poll made the receiver forget the backlog, while the sender took the reply to its own request for a promise of another poll.

**The fix.** A sender that has sent a later frame expects no poll, and asks again soon. No cost was seen.

**The test** is `a_backlog_that_is_short_of_airtime_is_never_forgotten`.
