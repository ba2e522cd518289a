#!/usr/bin/env python3
"""A whole file is in the quarantine. Its source sends part of it with new seals, and burns. The file must still be there
to take after its lifetime. CONTROL=1 burns the source before it sends any new seal.

Cause: make_way_for_new_seals removes each quarantined piece as its new copy comes, and those expire with the message.
"""

from pathlib import Path

from kit import *

LIFETIME_S = 70
enrol("post", "sensor")
links((1, 2))
post = Node(1, [2], top="storage_bytes = 1000000").start()
sensor = Node(2, [1]).start()
need(until(sensor.meets, 60), "the two did not meet")
post.call("/v1/inbox")
photo, began = random.randbytes(450_000), now()
sensor.send(1, photo, kind="bulk", lifetime_s=LIFETIME_S)
need(until(lambda: post.status().get("inbox_unread"), 40), "the file did not come")
links()
must("rotate", "fleet", 2)
sensor.take_credentials()
post.publish("announce-2-1", "revoke-2-0")
need(until(post.quarantine, 20), "the file was not quarantined")
if not CONTROL:
    links((1, 2))
    # The link dies after a third of the file.
    subprocess.run(["nft", "insert rule ip air input ip saddr 127.0.0.2 quota over 150 kbytes drop"], check=True)
time.sleep(max(0, began + LIFETIME_S - 10 - now()))
sensor.burn()
time.sleep(45)
say(post.ask("quarantine", "list"), post.ask("quarantine", "take", "saved"))
saved = [path.read_bytes() for path in Path("saved").glob("*")]
finish(int(photo not in saved), f"the file is {'whole' if photo in saved else 'lost from the quarantine'}")
