"""A sensor: sends a measurement to a post at a steady rate, and alerts all posts when it rises past a limit.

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

from embermesh import Alert, FileBookmark, Node, Outgoing, Refused


def measure() -> float:
    return os.getloadavg()[0]


def log_reports(node: Node, folder: Path) -> None:
    """They say which posts have an alert, and what was lost. They take room in the store until they are read."""
    for report in node.follow_reports(FileBookmark(folder / "reports.position")):
        print(report.id, report.outcome, file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--socket", help="by default $EMBERMESH_SOCKET, or /run/embermesh/api.sock")
    parser.add_argument("--post", type=int, help="where readings go; by default, to whichever post is best")
    parser.add_argument("--state", type=Path, required=True, help="a folder for this program's own files")
    parser.add_argument("--every-s", type=float, default=30)
    parser.add_argument("--alert-above", type=float, default=math.inf)
    parser.add_argument("--position", type=float, nargs=2, metavar=("LAT", "LON"), help="a moving node gives its own")
    args = parser.parse_args()

    args.state.mkdir(parents=True, exist_ok=True)
    # While the node is away or full, the reading in hand waits and no new one is taken.
    node = Node(args.socket, patience_s=math.inf)
    threading.Thread(target=log_reports, args=(node, args.state), daemon=True).start()
    position = {"lat": args.position[0], "lon": args.position[1]} if args.position else {}
    was_above, alert = False, None
    while True:
        value = measure()
        body = json.dumps({"load": value, **position})
        if value > args.alert_above and not was_above:
            alert = Alert(body)
        # A full store may refuse it for a post that is out of reach, so it is offered again with each reading.
        if alert and not any(isinstance(answer, Refused) for answer in node.send_alert(alert).values()):
            alert = None
        was_above = value > args.alert_above
        print(node.send(Outgoing(args.post or "best_post", body)), flush=True)
        time.sleep(args.every_s)


if __name__ == "__main__":
    main()
