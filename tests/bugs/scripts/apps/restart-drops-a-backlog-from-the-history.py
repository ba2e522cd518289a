#!/usr/bin/env python3
"""A clean stop of a post just after a backlog has come leaves most of that backlog out of the history for good.

E106, console.md: "A post keeps the numbers in its readings", in a folder "which survives crashes"; 0.6.0: "The history
survives a full store".
Cause (archive/intake.rs): an acknowledgement waits only until the reading is in a batch in memory, which is written every 2 s and
not at a stop. The node keeps acknowledged items in 5% of its store, and none when 75% full. The log then gives a far smaller count.
CONTROL=1 stops the post 5 s later.
"""

from post_kit import *

post, sensor = fleet("post", "sensor", settings={1: "storage_bytes = 4000000\n[post]\n"})
sensor.start()
texts = [f"n={n} {os.urandom(140).hex()}" for n in range(5000)]
sensor.call(
    "/v1/batches", {"messages": [{"to": 1, "class": "reading", "lifetime_s": 9999, "text": it} for it in texts]}
)
post.follow("inbox").start()
need(until(lambda: len(post.entries) >= 5000, 90), "the backlog did not come")
time.sleep(5 if CONTROL else 0.1)
post.kill(signal.SIGTERM), post.start()
until(lambda: len(history(post)) == 5000, 15)
kept = len(history(post))
finish(
    kept != 5000,
    f"the history has {kept} of 5000 readings; {[it.split(': ')[-1] for it in post.log().splitlines() if 'gave up' in it]}",
)
