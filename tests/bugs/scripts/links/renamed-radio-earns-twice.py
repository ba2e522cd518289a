"""A sensor restarts with its radio under two names in turn, and exceeds its duty cycle. CONTROL=1 keeps one name."""

import random
import time

from rationed import *

RATE_BPS, DUTY_CYCLE = 250_000, 0.01
with rationed_pair(RATE_BPS, DUTY_CYCLE) as pair:
    pair.boot(POST)
    sensor = pair.boot(SENSOR)
    sensor.send(Outgoing(POST, random.randbytes(400_000), "bulk"))
    eventually(lambda: sensor.status()["radios"][0]["airtime_left_s"] < 0.1 and len(pair.modems[SENSOR].sent) > 50)
    began = time.monotonic()
    for radio in ["lora" if os.environ.get("CONTROL") else "other", "lora"] * 5:
        pair.kill(SENSOR)
        pair.boot(SENSOR, radio)
        time.sleep(8)
    spent_s = sum(OVERHEAD_US / 1e6 + size * 8 / RATE_BPS for at, size in pair.modems[SENSOR].sent if at > began)
    allowed_s = 0.1 + DUTY_CYCLE * (time.monotonic() - began)
print(f"it sent for {spent_s:.2f} s, and its savings and duty cycle allow {allowed_s:.2f} s")
sys.exit(int(spent_s > allowed_s))
