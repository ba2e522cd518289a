"""Plays a valley of 24 real nodes on one kind of stand-in, under a steady load, and prints how long messages waited.

    PYTHONPATH=clients/python:tests:tests/daemon python experiments/modem_valley.py meshcore lora-sf9-500

The nodes have two minutes to meet, and two calm ones. Then come a jam of 20 s, a reset of the post's modem and a relay's
kill, and a minute and a half to recover. It counts the messages that are late, and fails if any other promise is broken.
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

from rig import Rig
from standins import Ether
from valley import CORNER, KINDS, POST, RELAY, Valley

SPELLS_S = {"starting": (0, 120), "calm": (120, 220), "faults": (220, 360)}
JAM_S = range(240, 260)
RESET_AND_KILL_S = 270


def play(valley: Valley, every_s: int) -> float:
    began = time.monotonic()
    phases = {sensor: valley.chance.randrange(every_s) for sensor in valley.numbers[1:]}
    for second in range(SPELLS_S["faults"][1]):
        valley.run_until(lambda second=second: time.monotonic() >= began + second)
        valley.ether.is_jammed = second in JAM_S
        if second == RESET_AND_KILL_S:
            valley.reset_a_modem_and_kill_a_relay()
        for sensor in (sensor for sensor, phase in phases.items() if second % every_s == phase):
            valley.send(sensor, POST, "reading", receipt=False)
        if second % 60 == 15:
            valley.send(CORNER, POST, "alert")
        if second % 60 == 45:
            valley.send(POST, (RELAY, CORNER)[second // 60 % 2], "task")
    valley.run_until(valley.is_settled, 900)
    valley.check()
    return began


def due_s(sent_s: float) -> float:
    """A path that is 60 s old must deliver within 30 s. The post's modem takes about 2 s to come back."""
    path_s = 0 if sent_s + 30 <= JAM_S.start else RESET_AND_KILL_S + 2
    return max(sent_s, path_s + 60) + 30


def report(valley: Valley, began: float) -> None:
    waits = [(valley.sent[entry.id][2] - began, at - valley.sent[entry.id][2]) for _, entry, at in valley.arrivals]
    for spell, (start_s, end_s) in SPELLS_S.items():
        its = sorted(wait_s for at_s, wait_s in waits if start_s <= at_s < end_s)
        late = sum(start_s <= at_s < end_s and at_s + wait_s > due_s(at_s) for at_s, wait_s in waits)
        print(f"{spell}: median {its[len(its) // 2]:.1f} s, worst {its[-1]:.0f} s, {late} late;", end=" ")
    frames = [frame for station in valley.stations.values() for frame in station.sent]
    print(
        f"{len(waits)} delivered, {valley.refusals} refused; {sum(it.airtime_s for it in frames):.0f} s on air;",
        f"longest in a modem {max(it.sent_at - it.handed_at for it in frames):.1f} s;",
        f"{sum(it.boots for it in valley.stations.values())} boots;",
        f"misuses {[misuse for it in valley.stations.values() for misuse in it.misuses]}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("preset")
    parser.add_argument("--every-s", type=int, default=30, help="the time between a sensor's readings")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--more", default="", help="another key for the radios, such as jitter_ms=40")
    args = parser.parse_args()
    os.environ["EMBERMESH_VOLATILE"] = "1"
    with tempfile.TemporaryDirectory() as folder:
        rig, ether = Rig(Path(folder)), Ether()
        try:
            valley = Valley(rig, ether, [args.kind], args.preset, args.seed, args.more)
            report(valley, play(valley, args.every_s))
        finally:
            rig.close()
            ether.close()
    sys.exit(str(ether.errors) if ether.errors else 0)


if __name__ == "__main__":
    main()
