"""A sensor: sends a measurement to a post at a steady rate, with an alert when it rises past a limit.

It measures the machine's load, which every machine has. Put your own instrument in `measure`.
"""

import argparse
import json
import math
import os
import sys
import threading
import time
from pathlib import Path

from embermesh import FileBookmark, Node, Outgoing


def measure() -> float:
    return os.getloadavg()[0]


def log_losses(node: Node, folder: Path) -> None:
    """Reports take room in the node's store until they are read."""
    for report in node.follow_reports(FileBookmark(folder / "reports.position")):
        print(report.id, report.outcome, file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", help="by default $EMBERMESH_SOCKET, or /run/embermesh/api.sock")
    parser.add_argument("--post", type=int, required=True)
    parser.add_argument("--state", type=Path, required=True, help="a folder for this program's own files")
    parser.add_argument("--every-s", type=float, default=30)
    parser.add_argument("--alert-above", type=float, default=math.inf)
    parser.add_argument("--position", type=float, nargs=2, metavar=("LAT", "LON"), help="a moving node gives its own")
    args = parser.parse_args()

    args.state.mkdir(parents=True, exist_ok=True)
    # While the node is away or full, the reading in hand waits and no new one is taken.
    node = Node(args.socket, patience_s=math.inf)
    threading.Thread(target=log_losses, args=(node, args.state), daemon=True).start()
    position = {"lat": args.position[0], "lon": args.position[1]} if args.position else {}
    was_above = False
    while True:
        value = measure()
        body = json.dumps({"load": value, **position})
        if value > args.alert_above and not was_above:
            node.send(Outgoing(args.post, body, "alert"))
        was_above = value > args.alert_above
        print(node.send(Outgoing(args.post, body)), flush=True)
        time.sleep(args.every_s)


if __name__ == "__main__":
    main()
