"""An upgraded sensor has a metered link to the post. Its neighbour, on 0.5.0, has a way there over two metered links.

The sensor's readings must be paid for only once.
"""

import time

from air import Air, finish, unsure, until
from releases import METERED, start

free, direct, detour = Air(), Air(), Air()
free.join(2, 3)
direct.join(1, 2)
detour.join(3, 4)
detour.join(4, 1)
settings = {
    1: direct.settings(1) + METERED + detour.settings(1) + METERED,
    2: free.settings(2) + direct.settings(2) + METERED,
    3: free.settings(3) + detour.settings(3) + METERED,
    4: detour.settings(4) + METERED,
}
nodes = start({1: "post", 2: "sensor", 3: "sensor", 4: "sensor"}, settings, upgraded={2})
nodes[1].listen()
if until(lambda: all(len(node.call("/v1/status")["neighbours"]) == 2 for node in nodes.values()), 200) is None:
    unsure("the nodes did not all meet")
time.sleep(15)
before = detour.bytes
readings = [nodes[2].submit(1, size=2000) for _ in range(50)]
if until(lambda: all(reading in nodes[1].got for reading in readings), 60) is None:
    unsure("the readings did not arrive")
finish(detour.bytes - before < 20_000, f"{detour.bytes - before} bytes were paid for on the longer way")
