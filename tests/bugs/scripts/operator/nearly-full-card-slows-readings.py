#!/usr/bin/env python3
"""Another program leaves FREE kB on a post's card. A sensor next door brings 1,500 readings. CONTROL=1 leaves 300 kB."""

from ops import *

E = os.environ.get
enrol("post", "sensor")
post, sensor = Node(1, [2], rate=8_000_000, top=f"storage_bytes = {E('CAP', 256000000)}"), Node(2, [1], rate=8_000_000)
sh(
    "mv machine1/data fresh; mkdir machine1/data; mount -t tmpfs -o size=4000k card machine1/data; cp -a fresh/. machine1/data"
)
last_commands.append("umount -l machine1/data")
inbox = Reader(post.start())
time.sleep(1)
subprocess.run(
    f"cat /dev/zero > machine1/data/hog; truncate -s -{300 if CONTROL else E('FREE', 60)}K machine1/data/hog",
    shell=True,
    capture_output=True,
)
only_links()
batch = {"messages": [{"to": 1, "class": "reading", "lifetime_s": 3600, "text": "x" * 300}] * 500}
sensor.start()
for _ in range(3):
    need(sensor.call("/v1/batches", batch)[0] == 200, "a batch was refused")
only_links((1, 2))
began = time.monotonic()
good = until(lambda: len(inbox.items) == 1500, int(E("WAIT", 95)))
finish(
    good,
    f"{len(inbox.items)} of 1500 came in {time.monotonic() - began:.0f} s; {post.ask('status').stdout.splitlines()[1]}",
)
