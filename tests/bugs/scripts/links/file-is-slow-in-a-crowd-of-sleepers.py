#!/usr/bin/env python3
"""A post sends 50 kB to 24 sensors that sleep, on a modem of 50 kbit/s. In `sim`, all must have it within a quarter of an hour."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = """
duration_s = 1500
seed = SEED
wake_every_s = 10
areas.valley = { centre = [0, 0], radius_m = 190 }
nodes = [{ role = "post", at = [0, 0] }, { role = "sensor", count = 24, scatter = "valley" }]
traffic = [
  { kind = "reading", from = "sensor", to = "post", bytes = 40, lifetime_s = 7200, every_s = 120 },
  { kind = "bulk", from = "post", to = "sensor", pairs = "all", group = true, bytes = 50000, lifetime_s = 70200, at_s = 600 },
]
[radios.modem]
rate_bps = 50000
delay_ms = 5
mtu = 250
range_m = 400
loss = 0.02
shared = true
collisions = true
duty_cycle = 0.1
overhead_us = 5000
"""

served = []
for seed in range(1, 9):
    with tempfile.TemporaryDirectory() as folder:
        scenario, record = Path(folder, "crowd.toml"), Path(folder, "record")
        scenario.write_text(SCENARIO.replace("SEED", str(seed)))
        subprocess.run([sys.argv[1], "sim", scenario, "--out", record], capture_output=True, check=False)
        served.append(json.loads((record / "summary.json").read_text())["kinds"]["bulk"]["delivered"])
print(f"members that have the file, by seed: {served}")
sys.exit(int(min(served) < 24))
