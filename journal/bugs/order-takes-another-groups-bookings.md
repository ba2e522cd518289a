# `group send` used one group's bookings for another

- **Found by** the tester of the connectors' fixes, a model, by reading.
- **How it showed.** On a replaced post, the same key and text for another group were not sent to members of both, and were shown as accepted.
- **Cause.** The bookings were found by key and text. The lost post would have refused the key.
- **Fix.** They are kept with their group's name, and the command refuses another.
- **Test.** In `clients/python/tests/test_unanswered.py`: `test_a_replaced_post_is_not_given…`.
- **Cost.** A group that is made again must keep its name, but for case and spacing.
