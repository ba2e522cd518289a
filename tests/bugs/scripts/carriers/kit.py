"""Real nodes in a private network, joined by UDP wires that can be cut, slowed or made lossy. Needs `unshare` and `ip`."""

import atexit
import base64
import heapq
import http.client
import itertools
import json
import os
import random
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid

BINARY = os.path.abspath(sys.argv[1])
CONTROL = os.environ.get("CONTROL") == "1"
if "EM_KIT_INSIDE" not in os.environ:
    os.environ["EM_KIT_INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable, "-B", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
FOLDER = os.environ["HOME"] = tempfile.mkdtemp(prefix="em-")
PORT, BEGAN, nodes = 23000, time.monotonic(), []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def tidy():
    for node in nodes:
        node.kill()
    shutil.rmtree(FOLDER, ignore_errors=True)


def finish(status, line):
    print(line, flush=True)
    sys.exit(status)


def _broke(*error):
    traceback.print_exception(*error)
    print("the script broke, so this proves nothing", flush=True)
    tidy()
    os._exit(2)


sys.excepthook = _broke


def now():
    return time.monotonic() - BEGAN


def until(test, seconds):
    """The test's first true value, or None."""
    end = now() + seconds
    while now() < end:
        if value := test():
            return value
        time.sleep(0.05)


def background(job, *arguments):
    threading.Thread(target=job, args=arguments, daemon=True).start()


class Wires:
    """Node N binds 127.0.1.N, and the others know it as 127.0.2.N."""

    def __init__(self, numbers):
        self.links, self._busy, self._due, self._faces = {}, {}, [], {}
        self.bytes, self.deaf = 0, set()
        self._selector, self._order = selectors.DefaultSelector(), itertools.count()
        for number in numbers:
            face = self._faces[number] = socket.socket(type=socket.SOCK_DGRAM)
            face.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
            face.bind((f"127.0.2.{number}", PORT))
            self._selector.register(face, selectors.EVENT_READ, number)
        background(self._carry)

    def join(self, a, b, delay_s=0.005, loss=0.0, rate_bps=2e6, jitter_s=0.0):
        self.links[frozenset((a, b))] = delay_s, loss, rate_bps, jitter_s

    def cut(self, a, b):
        self.links.pop(frozenset((a, b)), None)

    def _carry(self):
        while True:
            for key, _ in self._selector.select(max(0, min(0.05, self._due[0][0] - now())) if self._due else 0.05):
                datagram, (host, _) = key.fileobj.recvfrom(2048)
                ends = int(host.rpartition(".")[2]), key.data
                if ends not in self.deaf and (link := self.links.get(frozenset(ends))):
                    delay_s, loss, rate_bps, jitter_s = link
                    self.bytes += len(datagram)
                    start = max(now(), self._busy.get(ends, 0))
                    if start < now() + 0.5:
                        sent = self._busy[ends] = start + len(datagram) * 8 / rate_bps
                        if random.random() >= loss:
                            arrival = sent + delay_s + jitter_s * random.random()
                            heapq.heappush(self._due, (arrival, next(self._order), ends, datagram))
            while self._due and self._due[0][0] <= now():
                _, _, (source, to), datagram = heapq.heappop(self._due)
                if frozenset((source, to)) in self.links:
                    self._faces[source].sendto(datagram, (f"127.0.1.{to}", PORT))


class Node:
    def __init__(self, number, peers, rate_bps, settings):
        self.number, self.folder, self.process = number, f"{FOLDER}/fleet/nodes/{number}", None
        self.socket, self.entries, self.reports = f"{self.folder}/api.sock", [], []
        faces = json.dumps([f"127.0.2.{peer}:{PORT}" for peer in peers])
        radio = f'rate_bps = {int(rate_bps)}\nmtu = 1200\nbind = "127.0.1.{number}:{PORT}"\npeers = {faces}\n'
        with open(f"{self.folder}/node.toml", "w") as file:
            file.write(f"{settings}\n[radios.field]\n{radio}")
        self.reboot()
        nodes.append(self)

    def reboot(self):
        """The next start is on a new boot of its machine."""
        with open(f"{self.folder}/boot", "w") as file:
            print(uuid.uuid4(), file=file)

    def start(self):
        under_boot = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        words = [
            "unshare",
            "-m",
            "sh",
            "-c",
            under_boot,
            f"{self.folder}/boot",
            getattr(self, "binary", BINARY),
            "node",
            "--settings",
        ]
        self.process = subprocess.Popen([*words, f"{self.folder}/node.toml"], stderr=subprocess.DEVNULL)
        assert until(lambda: self.call("/v1/status"), 20), f"node {self.number} did not start"

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def wipe(self):
        self.kill()
        shutil.rmtree(f"{self.folder}/data")
        os.mkdir(f"{self.folder}/data")

    def call(self, path, body=None, timeout_s=40):
        """The reply's JSON, or None if none came."""
        connection = http.client.HTTPConnection("node")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(timeout_s)
        try:
            connection.sock.connect(self.socket)
            raw = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request("GET" if body is None else "POST", path, raw)
            return json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def send(self, to, kind, size=80, lifetime_s=86400, **more):
        body = base64.b64encode(os.urandom(size)).decode()
        message = {"to": to, "class": kind, "lifetime_s": lifetime_s, "receipt": True, "base64": body}
        return self.call("/v1/messages", message | more)["id"]

    def follow(self):
        """Reads the inbox and the reports for good, into `entries` and `reports`. Each item gains `at`."""

        def read(log, items):
            position = ""
            while True:
                page = self.call(f"/v1/{log}?wait_s=10{position}")
                if page and "next" in page:
                    items += [item | {"at": now()} for item in page.get("entries", page.get("reports"))]
                    position = f"&from={page['next']}"
                else:
                    time.sleep(0.1)

        background(read, "inbox", self.entries)
        background(read, "reports", self.reports)

    def got(self, message, kind="message"):
        """When it was served as that kind of entry, or None."""
        return next((e["at"] for e in self.entries if (e["id"], e["kind"]) == (message, kind)), None)

    def outcomes(self, message):
        return [report["outcome"] for report in self.reports if report["id"] == message]


def fleet(roles, links, rate_bps=2e6, settings=None):
    """Starts nodes 1, 2, ... with every link cut. Returns the wires, and then the nodes."""
    if settings is None:
        settings = {}
    numbers = range(1, len(roles) + 1)
    subprocess.run([BINARY, "init", f"{FOLDER}/fleet"], check=True, capture_output=True)
    with open(f"{FOLDER}/list.csv", "w") as file:
        file.write("node,role\n" + "".join(f"{number},{role}\n" for number, role in zip(numbers, roles)))
    subprocess.run(
        [BINARY, "enrol", f"{FOLDER}/fleet", "--list", f"{FOLDER}/list.csv"], check=True, capture_output=True
    )
    wires = Wires(numbers)
    for n in numbers:
        Node(n, [a + b - n for a, b in links if n in (a, b)], rate_bps, settings.get(n, "")).start()
    return wires, *nodes


def em(node, *words, timeout_s=60, **options):
    """One of the commands, at this node."""
    command = [BINARY, *map(str, words), "-s", node.socket]
    return subprocess.run(command, capture_output=True, check=False, text=True, timeout=timeout_s, **options)


def follow_reports(node):
    def read():
        position = ""
        while True:
            page = node.call(f"/v1/reports?wait_s=10{position}")
            if page and "next" in page:
                node.reports += [item | {"at": now()} for item in page["reports"]]
                position = f"&from={page['next']}"
            else:
                time.sleep(0.1)

    background(read)


def met(*some):
    assert until(lambda: all(node.call("/v1/status")["neighbours"] for node in some), 40), "the nodes did not meet"


def python_client():
    """Imports the project's Python client, from $EMBERMESH_SOURCE or the current folder."""
    sys.path.insert(0, os.path.join(os.environ.get("EMBERMESH_SOURCE", os.getcwd()), "clients", "python"))
    import embermesh

    return embermesh


def say(*words):
    print(f"[{now():6.1f}]", *words, flush=True)


def brief(node):
    s = node.call("/v1/status")
    owed = {one["class"]: one["messages"] for one in s["owed"] if one["messages"]}
    rest = {
        key: s[key]
        for key in ["on_one_disk", "in_doubt", "inbox_unread", "reports_unread", "blocking_tasks"]
        if s.get(key)
    }
    full = 100 - 100 * s["store_free_bytes"] // s["store_capacity_bytes"]
    return (
        f"node {node.number}: {full}% full, owes {owed}, meets {[one['node'] for one in s['neighbours']]} {rest or ''}"
    )


def message(to, kind, size=20, lifetime_s=86400, **more):
    return {
        "to": to,
        "class": kind,
        "lifetime_s": lifetime_s,
        "base64": base64.b64encode(os.urandom(size)).decode(),
    } | more


def batch(node, messages):
    """The ids of those that were accepted."""
    return [one["id"] for one in node.call("/v1/batches", {"messages": messages}, 200)["results"] if "id" in one]


def visit(wires, carrier, node, seconds=8):
    """Joins the two until they have met anew, and for so much longer. The caller cuts the link."""
    began = now()
    wires.join(carrier.number, node.number)
    meets = lambda: any(one["node"] == node.number for one in carrier.call("/v1/status")["neighbours"])
    assert until(meets, 40), "the nodes did not meet"
    time.sleep(max(seconds / 2, seconds - (now() - began)))


def switch_off(node):
    """An orderly shutdown. The next start is on a new boot."""
    node.process.terminate()
    node.process.wait()
    node.reboot()


def air(wires, seconds):
    """Bytes a second on all the wires."""
    before = wires.bytes
    time.sleep(seconds)
    return round((wires.bytes - before) / seconds)


def apart(*some):
    assert until(lambda: not any(node.call("/v1/status")["neighbours"] for node in some), 90), "they did not part"
