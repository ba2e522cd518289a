# Retrying a partly refused alert sounded it twice

- **Found by** the tester of the clients, a model.
- **How it showed.** `send --to all_posts` was refused for one post, exited with 75 and named no booking. The retry was a new alert at the others.
- **Cause.** Bookings were printed only when no answer came.
- **Fix.** They are printed on every failure. A retry under them also reaches the posts that had none, under a key made from the first booking, so the
  retry itself can be repeated. A temporary refusal now decides the exit status ahead of a lasting one, here and in `group send`.
- **Test.** test_unanswered.py, `test_an_alert_that_one_post_was_refused…`.
- **Cost.** `send --booking` of an alert makes one more call.

Booking afresh for the missing posts was the first idea. A retry whose own reply was lost would then have booked again.
