# A stalled post counts as a second disk for 11 minutes

**Found by** a model that read the manual for unlisted losses. On a modem, one fire took a source and a post whose application was down, and with them readings for any post.

**The cause.** The source makes a mirror once the post has signed that the readings wait unread. The post signed only when asked, and nobody asks while a receipt is held back.

**The fix.** A stalled post signs unasked, once for each such flow of a neighbour. That shortens the window to the 60 to 90 s in which a post finds that it is stalled.

**The test** is `readings_for_any_post_outlive_one_fire_that_takes_their_source_and_a_stalled_post_on_lora`.

**The cost** is one notice for each flow, and mirrors that begin minutes sooner. Signing after 16 s, as on IP, was not tried: an application that reads once a minute
would then draw a notice and a mirror for most readings.
