"""A sensor: sends a measurement to any post at a steady rate, and alerts all posts when it rises past a limit.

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

from embermesh import Alert, FileBookmark, Node, Outgoing, Refused, Unreachable


def measure() -> float:
    return os.getloadavg()[0]


def log_reports(node: Node, folder: Path) -> None:
    """They say which posts have an alert, and what was lost. They take room in the store until they are read."""
    for report in node.follow_reports(FileBookmark(folder / "reports.position")):
        print(report.id, report.outcome, file=sys.stderr)


def is_done(node: Node, message: Alert | Outgoing) -> bool:
    """Makes one try, and returns whether another would be of no use."""
    try:
        answers = list(node.send_alert(message).values()) if isinstance(message, Alert) else node.send_batch([message])
    except Unreachable:
        return False
    except Refused as refusal:
        answers = [refusal]
    for answer in answers:
        print(answer, file=sys.stderr if isinstance(answer, Refused) else sys.stdout, flush=True)
    return not any(isinstance(answer, Refused) and answer.retry for answer in answers)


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
    threading.Thread(target=log_reports, args=(Node(args.socket, patience_s=math.inf), args.state), daemon=True).start()
    # Nothing waits for the node, so that a store full of readings does not stop the watch for fire.
    node = Node(args.socket, patience_s=0)
    position = {"lat": args.position[0], "lon": args.position[1]} if args.position else {}
    alerts: list[Alert] = []
    was_above, reading = False, None
    while True:
        value = measure()
        body = json.dumps({"load": value, **position})
        if value > args.alert_above and not was_above:
            alerts.append(Alert(body))
        was_above = value > args.alert_above
        # What the node cannot take now is offered again in each round. Meanwhile, newer readings are dropped.
        alerts = [alert for alert in alerts if not is_done(node, alert)]
        reading = reading or Outgoing(args.post or "any_post", body)
        if is_done(node, reading):
            reading = None
        time.sleep(args.every_s)


if __name__ == "__main__":
    main()
