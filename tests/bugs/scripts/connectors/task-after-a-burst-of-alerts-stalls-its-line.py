#!/usr/bin/env python3
"""Behind a backlog for a second gateway come 28 alerts and then three tasks, 5 s apart. All must pass. CONTROL=1 sends 10 alerts."""

from kit import *

A = 10 if CONTROL else 28
post, near, far = fleet("post", "truck", "truck")
store = "storage_bytes = 2000000"
post.start(settings(1, 2))
near.start(settings(2, 1, 3))
far.start(settings(3, 2, top=store))
top = 'mesh = ["ipn:1-9"]\nexport = { to = "ipn:8000.3", alert = "ipn:7000.2", task = "ipn:7000.1" }\nmax_bundle_bytes = 65536\n'
peers = lambda *ids: "".join(
    f'[[peers]]\nid = "ipn:{it}.0"\naccept_from = ["127.0.0.1"]\nplaintext = true\n' for it in ids
)
g = Gateway(
    "near",
    near,
    top
    + 'listen = "127.0.0.1:4557"\nspool_bytes = 40000000\n'
    + peers(6000)
    + '[[gateways]]\nnode = 3\nreaches = ["ipn:7000", "ipn:8000"]\n',
)
Gateway(
    "far",
    far,
    top
    + 'listen = "127.0.0.1:4556"\nspool_bytes = 2000000\n'
    + peers(7000, 8000)
    + '[[gateways]]\nnode = 2\nreaches = ["ipn:6000"]\n',
)
peer = Peer()
for _ in range(10):
    api(
        post, "/v1/batches", {"messages": [{"to": 2, "class": "reading", "lifetime_s": 3600, "text": "x" * 1000}] * 300}
    )
    time.sleep(1.5)
for i in range(A):
    submit(post, 2, "alert", f"a{i}".ljust(1200))
for i in range(3):
    submit(post, 2, "task", f"t{i}".ljust(1200))
    time.sleep(5)
t = until(lambda: len(peer.got) >= A + 3, 80)
finish(t is not None, [f["payload"].strip().decode() for f in peer.got])
