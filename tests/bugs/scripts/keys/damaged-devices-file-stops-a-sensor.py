#!/usr/bin/env python3
"""A power cut leaves the file `devices` empty, just after someone has copied it to a sensor. The sensor must still raise
alerts. CONTROL=1 leaves the file whole."""

from kit import *

enrol("post", "sensor")
post, sensor = Node(1, [2]).start(), Node(2, [1])
if not CONTROL:
    open(f"{sensor.folder}/devices", "w").close()
sensor.start()
finish(int(not sensor.is_alive()), f"alive: {sensor.is_alive()} {sensor.log()[-200:]}")
