"""What a revocation takes out of the inbox can still be had on purpose."""

import http.client
import io
import random
import socket
import socketserver
import subprocess
import threading

import pytest
from rig import BINARY, eventually

from embermesh import Outgoing, Refused


def test_a_revoked_sensors_unread_messages_are_listed_read_and_dropped(rig):
    post, sensor = rig.enrol().start(1), rig.start(2)
    photo = random.Random(1).randbytes(102_400)
    (rig.folder / "photo").write_bytes(photo)
    reading = sensor.send(Outgoing(1, "smoke=41"))
    rig.run("send", "--socket", rig.home(2) / "api.sock", "--to", "1", "--file", "photo")
    eventually(lambda: post.status()["store_use"]["inbox"] > len(photo) and sensor.status()["on_one_disk"] == 0)
    rig.run("revoke", "fleet", "2")
    rig.run("publish", "--socket", rig.home(1) / "api.sock", "fleet/decrees/revoke-2-0")

    small, large = sorted(post.quarantine(), key=lambda one: one.size)
    assert (small.id, small.source, small.body, large.body) == (reading, 2, b"smoke=41", None)
    post.download(large, saved := io.BytesIO())
    assert saved.getvalue() == photo
    with pytest.raises(Refused, match="not a name from the quarantine"):
        post.drop_quarantined([small.id])
    post.drop_quarantined([large.name])
    assert [one.id for one in post.quarantine()] == [reading]


def test_take_drops_no_file_whose_download_was_cut_off(rig):
    post, sensor = rig.enrol().start(1), rig.start(2)
    (rig.folder / "photo").write_bytes(photo := random.Random(1).randbytes(3_000_000))
    sensor.send_file(1, rig.folder / "photo")
    eventually(lambda: post.watch_inbox(None).items)
    rig.run("revoke", "fleet", "2")
    rig.run("publish", "--socket", direct := rig.home(1) / "api.sock", "fleet/decrees/revoke-2-0")

    class Proxy(socketserver.StreamRequestHandler):
        """It speaks HTTP/1.0 to the node, as nginx does, and the node is restarted once a body has begun to come."""

        def handle(self):
            call = self.rfile.readline().rpartition(b" ")[0]
            body = self.rfile.read(int(http.client.parse_headers(self.rfile).get("Content-Length", 0)))
            with socket.socket(socket.AF_UNIX) as far:
                far.connect(str(direct))
                far.sendall(b"%b HTTP/1.0\r\nContent-Length: %d\r\n\r\n%b" % (call, len(body), body))
                (reply := http.client.HTTPResponse(far)).begin()
                if b"/body" in call:
                    rig.nodes[1].terminate(), rig.nodes[1].wait(), rig.restart(1)
                body = reply.read()
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\nConnection: close\r\n\r\n" % len(body) + body)

    with socketserver.UnixStreamServer(str(rig.folder / "proxy.sock"), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with pytest.raises(subprocess.CalledProcessError, match="status 75"):
            rig.run("quarantine", "take", "--socket", "proxy.sock", "taken")
        show = [BINARY, "quarantine", "show", "--socket", "proxy.sock", next(post.quarantine()).name]
        assert subprocess.run(show, cwd=rig.folder, capture_output=True, check=False).returncode == 75
        proxy.shutdown()
    rig.run("quarantine", "take", "--socket", direct, "taken")
    assert [file.read_bytes() == photo for file in (rig.folder / "taken").iterdir()] == [True]
