"""A sensor: sends a measurement to any post at a steady rate, and alerts all posts when it rises past a limit.

It measures the machine's load, which every machine has. Put your own instrument in `measure`.
"""

import argparse
import json
import logging
import math
import os
import time
from pathlib import Path

from embermesh import Outbox


def measure() -> float:
    return os.getloadavg()[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", help="by default $EMBERMESH_SOCKET, or /run/embermesh/api.sock")
    parser.add_argument("--post", type=int, help="where readings go; by default, to whichever post can be reached")
    parser.add_argument("--state", type=Path, required=True, help="a folder for this program's own files")
    parser.add_argument("--every-s", type=float, default=30)
    parser.add_argument("--alert-above", type=float, default=math.inf)
    parser.add_argument("--position", type=float, nargs=2, metavar=("LAT", "LON"), help="a moving node gives its own")
    args = parser.parse_args()

    args.state.mkdir(parents=True, exist_ok=True)
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    outbox = Outbox(args.state / "outbox.db", socket=args.socket)
    position = {"lat": args.position[0], "lon": args.position[1]} if args.position else {}
    was_above = False
    while True:
        value = measure()
        body = json.dumps({"load": value, **position})
        if value > args.alert_above and not was_above:
            outbox.alert(body)
        was_above = value > args.alert_above
        outbox.send(body, to=args.post or "any_post")
        time.sleep(args.every_s)


if __name__ == "__main__":
    main()
