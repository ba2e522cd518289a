#!/usr/bin/env python3
"""An earlier release has left a file `devices` beside the credentials, and it is empty. The sensor must still raise
alerts. CONTROL=1 leaves no such file."""

from kit import *

enrol("post", "sensor")
post, sensor = Node(1, [2]).start(), Node(2, [1])
if not CONTROL:
    open(f"{sensor.folder}/devices", "w").close()
sensor.start()
finish(int(not sensor.is_alive()), f"alive: {sensor.is_alive()} {sensor.log()[-200:]}")
