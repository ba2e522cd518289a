#!/usr/bin/env python3
"""The gateway is restarted on the new program while its node still runs 0.5.0. A peer sends a file of 600 kB. The node refuses its
deadline, and the gateway then refuses the peer's alerts and readings too. CONTROL=1: 100 kB."""

import kit
from kit import *

new, kit.BINARY = BINARY, os.environ["PREVIOUS"]
post, node = fleet("post", "truck")
post.start().follow(), node.start(), post.has_met()
kit.BINARY = new
gateway = Gateway(node, peer='classes = ["bulk", "alert", "reading"]')
peer, body = Peer(), os.urandom(100_000 if CONTROL else 600_000)
time.sleep(3)
print("the file:", peer.send(bundle((1, 4), body, 1, blocks=[(7, 0)])))
time.sleep(3)
for service in 2, 3:
    until(
        lambda service=service: (
            peer.send(bundle((1, service), b"fire", service, blocks=[(7, 0)])) == "ack" or time.sleep(1)
        ),
        20,
    )
finish(
    int("ack" not in list(peer.answers.values())[1:]),
    f"answers to the file and then to small bundles: {list(peer.answers.values())}",
)
