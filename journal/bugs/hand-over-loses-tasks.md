# Tasks that were published during a hand-over got no reply and never ran

**Found by** the tester of the connectors' fixes, a model.

**How it showed.** With ten tasks a second and a round trip of 100 ms, five were lost.

**Cause.** The old post leaves all that follows the new post's claim, but the new post subscribed only three connections later.

**Fix.** It subscribes before it claims, and leaves to the old post what comes before its own claim. Since it must then hear that claim, it
reads it back, and takes everything if the broker will not show it.
My first version also left a retained task, which comes with the subscription, to a post that might not exist. Now any post refuses it.

**Test.** In `clients/python/tests/test_mqtt_faults.py`: `test_one_post_sends_each_task…` and `test_a_post_that_may_write_its_claim…`.

**Cost.** One more connection whenever the topic has no claim.
