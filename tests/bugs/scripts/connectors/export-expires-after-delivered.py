#!/usr/bin/env python3
"""An export whose peer is away for its whole lifetime must not be left as `delivered`."""

from kit import *

post, sensor = fleet("post", "sensor")
post.start(settings(1, 2))
sensor.start(settings(2, 1))
reports, gateway = Follower(sensor, "reports"), Gateway("gateway", post, listens(top="export.lifetime_s = 3"))
sent = submit(sensor, 1, "alert", "fire", receipt=True)
need(lambda: "deleted" in gateway.log(), 30, "the end of the export's lifetime")
time.sleep(3)
finish(
    reports.outcomes(sent) != ["delivered"], f"the export was deleted, and its source heard {reports.outcomes(sent)}"
)
