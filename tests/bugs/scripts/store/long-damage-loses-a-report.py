#!/usr/bin/env python3
"""Five pages in a row go bad at a sensor that is alone. Each of its readings must be delivered or reported `expired`.

The control spoils nothing.
"""

import glob

from kit import *

wires, post, sensor = fleet(["post", "sensor"], [(1, 2)])
post.follow("inbox")
ids = [sensor.send(1, "reading", os.urandom(300), 20, receipt=True)["id"] for _ in range(100)]
sensor.kill()
log = max(glob.glob(f"{sensor.data}/v1-*.log"), key=os.path.getsize)
if not CONTROL:
    with open(log, "r+b") as file:
        file.seek(2 * 4096)
        file.write(os.urandom(5 * 4096))
sensor.start().follow("reports")
wires.join(1, 2)


def unreported():
    return [id for id in ids if not {"delivered", "expired"} & set(sensor.outcomes(id))]


until(lambda: not unreported(), 90)
finish(int(bool(unreported())), f"{len(unreported())} of {len(ids)} readings have no final report")
