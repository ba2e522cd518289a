#!/usr/bin/env python3
"""As one-fire-raises-an-alert-for-each-reading, but the sensor reports its battery between the readings."""

import os
import runpy
from pathlib import Path

os.environ["BATTERY"] = "1"
runpy.run_path(str(Path(__file__).with_name("one-fire-raises-an-alert-for-each-reading.py")))
