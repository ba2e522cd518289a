"""What the clients and the commands say when a reply is lost, and whether following their advice is safe."""

import json
import os
import re
import subprocess
import threading
from http.server import BaseHTTPRequestHandler
from socketserver import UnixStreamServer

import pytest
from rig import BINARY, eventually

from embermesh import Node, Outgoing, Refused, Unreachable

BOOKED = 200, {"results": [{"id": "2-1-reading-0a-0", "booking": "2-1-reading-0a-0.5.00"}]}
FULL = {"cause": "store_full", "message": "the store is at its cap", "retry": True}
REFUSED = 200, {"results": [{"refused": FULL}]}


def scripted(path, *replies):
    """A node that gives these replies in turn, and then the last. None closes the connection."""
    left = list(replies)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            if reply := left.pop(0) if len(left) > 1 else left[0]:
                self.send_response_only(reply[0])
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(json.dumps(reply[1]).encode())

    threading.Thread(target=UnixStreamServer(str(path), Handler).serve_forever, daemon=True).start()
    return Node(path, patience_s=0)


def test_a_refusal_does_not_hide_an_earlier_try_that_may_have_been_accepted(rig):
    with pytest.raises(Refused):
        scripted(rig.folder / "plain", BOOKED, REFUSED).send(Outgoing(1, "smoke"))
    for name, refusal in ("full", REFUSED), ("busy", (503, FULL | {"cause": "too_many_connections"})):
        node, message = scripted(rig.folder / name, BOOKED, None, refusal), Outgoing(1, "smoke")
        for _ in range(3):
            with pytest.raises(Unreachable):
                node.send(message)


def command(rig, node, *words, **options):
    line = [BINARY, *words, "-s", rig.home(node) / "api.sock"]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
    return subprocess.run(line, env=rig.environment, text=True, check=False, **options)


def test_an_alert_that_one_post_was_refused_is_completed_and_not_repeated(rig):
    sensor = rig.enrol("1,post,,\n2,sensor,,\n3,post,,\n").start(2)
    hasty = Node(rig.home(2) / "api.sock", patience_s=0)

    def partly_refused():
        hasty.send_batch([Outgoing(3, "smoke", "alert") for _ in range(31)])
        return (done := command(rig, 2, "send", "--to", "all_posts", "flames")).returncode == 75 and done

    first = eventually(partly_refused)
    again = ["send", "--to", "all_posts", "flames", "--booking", re.search(r"--booking (\S+)", first.stderr)[1]]
    ids = eventually(lambda: (done := command(rig, 2, *again)).returncode == 0 and done.stdout.split())
    accepted = sensor.status()["counters"]["accepted"]
    assert first.stdout.split() == ids[:1] and len(ids) == 2
    assert command(rig, 2, *again).stdout.split() == ids and sensor.status()["counters"]["accepted"] == accepted


def test_recv_acknowledges_nothing_that_it_could_not_print(rig):
    rig.enrol().start(1)
    sent = rig.start(2).send(Outgoing(1, "smoke"))
    with open(os.devnull) as only_for_reading:
        assert command(rig, 1, "recv", "--wait=2m", stdout=only_for_reading).returncode == 1
    assert sent in command(rig, 1, "recv").stdout


def test_an_order_is_one_order_on_a_replaced_post_however_its_group_is_typed(rig):
    post = rig.enrol().start(1, "[post]")

    def ids_of_order(post, spelling):
        post.set_group("sector 7", [2])
        done = command(rig, 1, "group", "send", spelling, "drop", "--key", "drop", "--json")
        return [member["id"] for member in json.loads(done.stdout)["members"]]

    first = ids_of_order(post, "sector 7")
    assert first[0] and ids_of_order(rig.replace_post(), "Sector  7") == first


def test_a_replaced_post_is_not_given_one_groups_bookings_for_another(rig):
    rig.enrol().start(1, "[post]").set_group("north", [2, 3])
    assert command(rig, 1, "group", "send", "north", "drop", "--key", "drop").returncode == 0
    rig.replace_post().set_group("south", [3])
    done = command(rig, 1, "group", "send", "south", "drop", "--key", "drop")
    assert done.returncode == 1 and "already names" in str(done.stderr)
