#!/usr/bin/env python3
"""A sensor reports every 15 minutes through a fire of three hours, and its backlog then reaches post 1. The fleet's other post is
off. Under a rule that states the gap, one fire must raise one alert.

CONTROL=1 sends to any_post. BATTERY=1 does so too, and has the sensor report its battery between the readings.
"""

from kit import *

BATTERY = os.environ.get("BATTERY") == "1"
wires, one, two, sensor = fleet(["post", "post", "sensor"], [(1, 2), (1, 3)], settings={1: "[post]", 2: "[post]"})
one.follow(), wires.join(1, 2), time.sleep(5)
two.kill()
one.command("post", "add-rule", "t > 60 gap 20m").check_returncode()
to = "any_post" if CONTROL or BATTERY else 1
for quarters in range(12, 0, -1):
    last = sensor.send(to, "reading", base64=b64(b"t=95"), age_s=quarters * 900)
    if BATTERY:
        sensor.send(to, "reading", base64=b64(b"battery=80"), age_s=quarters * 900 - 5)
wires.join(1, 3)
need(until(lambda: one.got(last), 60), "the readings did not come")
time.sleep(4)
alerts = json.dumps(one.call("/v1/post/alerts")).count("(rule: t > 60 gap 20m)")
finish(int(alerts != 1), f"one fire raised {alerts} alerts")
