#!/usr/bin/env python3
"""A gateway with no battery holds a peer's task through a power cut, and its node's only neighbour has no battery either.
A task that comes after the cut must leave, since its peer is connected.
CONTROL=1: no task was held before the cut."""

from post_kit import *

SETTINGS = 'battery_clock = false\n[faults]\nclock_offset_file = "clock"\n'
FAR = '[[peers]]\nid = "ipn:8000.0"\naccept_from = ["127.0.0.1"]\nplaintext = true'
post, node, sensor = fleet("post", "truck", "sensor", settings={2: SETTINGS, 3: SETTINGS})
post.start(), reboot(sensor, 0), reboot(node, 0).start(), sensor.start(), node.has_met(2)
gateway = Gateway(node, top=f'clock_offset_file = "{node.folder}/clock"', peer="one_disk = true", more=FAR)
time.sleep(3)
CONTROL or need(Peer().send(bundle((8000, 1), b"old", 1, 3600, created=0, blocks=[(7, 0)])) == "ack", "it was refused")
stop(gateway.process), node.kill(), post.kill(), sensor.kill()
time.sleep(10)
OFF = int(os.environ.get("OFF", 10))
reboot(sensor, -OFF), reboot(node, -OFF).start(), sensor.start(), node.has_met()
gateway.start()
far = Peer(node=8000)
time.sleep(3)
need(Peer().send(bundle((8000, 1), b"fresh", 2, 3600, created=0, blocks=[(7, 0)])) == "ack", "it was refused")
came = until(lambda: any(it["payload"] == b"fresh" for it in far.got), 90)
finish(
    int(not came),
    f"left: {[it['payload'] for it in far.got]}; clocks {[n.get('clock_s') for n in node.call('/v1/status')['neighbours']]} {gateway.log()[-300:]}",
)
