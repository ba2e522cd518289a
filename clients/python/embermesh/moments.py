"""Moments that are saved in a file, and how long ago they were."""

import json
import sys
import time
from contextlib import suppress
from functools import cache
from pathlib import Path

EARLIEST_DATE_S = 1_735_689_600  # A clock that shows a date before 2025 has not been set.


def now() -> str:
    return json.dumps([_boot(), _uptime_s(), time.time()])


def seconds_since(moment: str) -> float:
    """It goes by the date only if the machine has restarted since, because a sensor's date can be set at any time."""
    boot, uptime_s, date_s = json.loads(moment)
    if boot and boot == _boot():
        return float(max(0, _uptime_s() - uptime_s))
    by_date_s = time.time() - date_s if date_s >= EARLIEST_DATE_S else 0
    return float(max(by_date_s, _uptime_s() if boot and _boot() else 0))


def is_sound(moment: str) -> bool:
    with suppress(ValueError, TypeError):
        return seconds_since(moment) >= 0
    return False


def steady_s() -> float:
    """Like `time.monotonic`, which stands still while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) if sys.platform == "linux" else time.monotonic()


def _uptime_s() -> float:
    return steady_s() if _boot() else 0.0


@cache
def _boot() -> str | None:
    with suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text(encoding="ascii").strip()
    return None
