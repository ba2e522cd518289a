#!/usr/bin/env python3
"""A peer of the first gateway sends 3 MB of readings to an absent peer of the second, whose node has a small store. Alerts and a task for
a peer that is there must pass them. CONTROL=1 sends no readings."""

from kit import *

post, near, far = fleet("post", "truck", "truck")
store = "storage_bytes = 2000000"
post.start(settings(1, 2))
near.start(settings(2, 1, 3))
far.start(settings(3, 2, top=store))
top = 'mesh = ["ipn:1-9"]\nexport = { to = "ipn:8000.3", alert = "ipn:7000.2", task = "ipn:7000.1" }\nmax_bundle_bytes = 65536\n'
peers = lambda *ids: "".join(
    f'[[peers]]\nid = "ipn:{it}.0"\naccept_from = ["127.0.0.1"]\nplaintext = true\n' for it in ids
)
Gateway(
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
peer, source = Peer(), Peer(4557, 6000)
time.sleep(3)
for number in range(0 if CONTROL else 3000):
    source.send(bundle((8000, 3), os.urandom(1000), number, source=(6000, 1))) == "ack" or unproven(
        "refused"
    ) if number % 100 == 99 else source.offer(bundle((8000, 3), os.urandom(1000), number, source=(6000, 1)))
time.sleep(20)
source.send(bundle((7000, 2), b"peer's".ljust(1200), 0, source=(6000, 2))) == "ack" or unproven("refused")
sent = [submit(post, 2, kind, kind.ljust(1200), receipt=True) for kind in ("alert", "task")]
until(lambda: len(peer.got) == 3, 100)
finish(
    len(peer.got) == 3,
    f"the connected peer has {[it['payload'].strip() for it in peer.got]}; the sources heard {[api(post, f'/v1/messages/{it}').get('state') for it in sent]}",
)
