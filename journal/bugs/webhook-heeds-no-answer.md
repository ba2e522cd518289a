# The webhook ignored `Retry-After`, hid why it was refused, and paged a slow server without end

- **Found by** the reviewer of outside assumptions and the tester who replayed other projects' reports, both models.
- **How it showed.** Told to wait 60 s, a post sent 60 requests in 30 s. A 400's reason was shown nowhere. A pager that answered after 12 s was called
  every 20 s, even after an acknowledgement.
- **Cause.** Every failure was one value, and the wait for an answer was fixed.
- **Fix.** A try is taken, queued, refused, unanswered, or finds the recipient down for a time. The wait doubles after no answer, and an
  acknowledgement ends an alarm that has reached its recipient. The reason is shown without the words of the URL and the secret.
- **Test.** `an_outlet_is_left_alone_…`, `an_acknowledgement_ends_the_tries_…` and `test_a_server_is_left_alone_…`.
- **Cost.** `Retry-After` holds up a new fire too, for at most five minutes. An alarm that was refused or unanswered is not tried again once its alert
  is acknowledged.
