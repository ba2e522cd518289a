"""Real nodes in a private network, and the manual's procedures on them. Needs `unshare`, `ip` and `nft`."""

import atexit
import base64
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

BINARY = os.path.abspath(sys.argv[1])
if "EM_KEYS_INSIDE" not in os.environ:
    os.environ["EM_KEYS_INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable, "-B", "-u", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
CONTROL = os.environ.get("CONTROL") == "1"
PREVIOUS = os.environ.get("PREVIOUS") and os.path.abspath(os.environ["PREVIOUS"])
SOURCE = os.environ.get("EMBERMESH_SOURCE") and os.path.abspath(os.environ["EMBERMESH_SOURCE"])
FOLDER = os.environ["HOME"] = tempfile.mkdtemp(prefix="em-keys-")
os.chdir(FOLDER)
for name in ("XDG_STATE_HOME", "STATE_DIRECTORY"):
    os.environ.pop(name, None)
BEGAN, children = time.monotonic(), []
signal.signal(signal.SIGTERM, lambda *_: finish(2, "proves nothing: stopped"))


def finish(status, line):
    for child in children:
        child.kill()
        child.wait()
    if os.environ.get("KEEP"):
        print("kept", FOLDER)
    else:
        shutil.rmtree(FOLDER, ignore_errors=True)
    print(line, flush=True)
    os._exit(status)


def _broke(*error):
    traceback.print_exception(*error)
    finish(2, "proves nothing: the script failed")


sys.excepthook = _broke
atexit.register(finish, 2, "proves nothing: the script gave no verdict")


def need(condition, what):
    if not condition:
        finish(2, f"proves nothing: {what}")
    return condition


def now():
    return time.monotonic() - BEGAN


def say(*words):
    print(f"[{now():6.1f}]", *words, flush=True)


def until(test, seconds):
    end = now() + seconds
    while now() < end:
        if value := test():
            return value
        time.sleep(0.1)


def background(job, *arguments):
    threading.Thread(target=job, args=arguments, daemon=True).start()


def em(*words, binary=None):
    return subprocess.run(
        [binary or BINARY, *map(str, words)], capture_output=True, text=True, timeout=200, check=False
    )


def must(*words, binary=None):
    done = em(*words, binary=binary)
    need(done.returncode == 0, f"{words}: {done.stderr.strip()}")
    return done.stdout


def enrol(*roles, binary=None):
    """Enrols nodes 1, 2, ... A role that ends in + is an issuer's."""
    if not os.path.exists("fleet"):
        must("init", "fleet", binary=binary)
    with open("nodes.csv", "w") as file:
        file.write("node,role,issuer\n")
        file.writelines(
            f"{n},{r.rstrip('+')},{'yes' if r == 'post' or r[-1] == '+' else 'no'}\n" for n, r in enumerate(roles, 1)
        )
    return must("enrol", "fleet", "--list", "nodes.csv", binary=binary)


def links(*pairs):
    """From now on, only these pairs of nodes hear each other."""
    rules = "".join(
        f"ip saddr 127.0.0.{a} ip daddr 127.0.0.{b} accept\n" for pair in pairs for a, b in (pair, pair[::-1])
    )
    script = f"flush ruleset\ntable ip air {{\nchain input {{\ntype filter hook input priority 0\n{rules}udp dport 4556 drop\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Node:
    """A machine. Its folder is moved there from the fleet's, as docs/deploy.md says."""

    count = 0

    def __init__(self, number, peers=(), binary=None, top="", rest="", rate=1_000_000):
        Node.count += 1
        self.number, self.peers, self.binary, self.top, self.rest, self.rate = number, peers, binary, top, rest, rate
        self.folder, self.process = f"machine{number}-{Node.count}", None
        shutil.move(f"fleet/nodes/{number}", self.folder)
        self.socket, self.settings, self.data = (f"{self.folder}/{name}" for name in ("api.sock", "node.toml", "data"))

    def start(self):
        peers = json.dumps([f"127.0.0.{peer}:4556" for peer in self.peers if peer != self.number])
        radio = f'[radios.field]\nrate_bps = {self.rate}\nmtu = 1200\nbind = "127.0.0.{self.number}:4556"\npeers = {peers}\n'
        with open(self.settings, "w") as file:
            file.write(f"{self.top}\n{radio}{self.rest}\n")
        self.process = subprocess.Popen(
            [self.binary or BINARY, "node", "--settings", self.settings],
            stderr=open(f"{self.folder}/log", "a"),  # noqa: SIM115
        )
        children.append(self.process)
        until(lambda: not self.is_alive() or self.status(), 40)
        return self

    def is_alive(self):
        return self.process.poll() is None

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait()
        return self

    def burn(self):
        self.stop(signal.SIGKILL)
        shutil.rmtree(self.data)

    def take_credentials(self):
        """Gives it what the fleet's folder now has for it, checks, and restarts it."""
        shutil.move(f"fleet/nodes/{self.number}/credentials", f"{self.folder}/credentials")
        must("check", "--settings", self.settings, binary=self.binary)
        return self.stop().start()

    def call(self, path, body=None, method=None, timeout=30, raw=False):
        connection = http.client.HTTPConnection("node")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(timeout)
        try:
            connection.sock.connect(self.socket)
            data = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method or ("GET" if body is None else "POST"), path, data)
            reply = connection.getresponse()
            text = reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"cause": str(error)}
        finally:
            connection.close()
        try:
            return reply.status, text if raw else json.loads(text)
        except ValueError:
            return reply.status, text

    def submit(self, to, body, kind="reading", lifetime_s=3600, **more):
        body = body if isinstance(body, bytes) else body.encode()
        if len(body) > 60_000:
            more = {key: str(value).lower() if value is True else value for key, value in more.items()}
            return self.call(
                "/v1/files?" + urllib.parse.urlencode({"to": to, "class": kind, "lifetime_s": lifetime_s, **more}), body
            )
        return self.call(
            "/v1/messages",
            {"to": to, "class": kind, "lifetime_s": lifetime_s, "base64": base64.b64encode(body).decode(), **more},
        )

    def send(self, *words, **more):
        code, reply = self.submit(*words, **more)
        need(code == 200, f"node {self.number} refused a message: {reply}")
        return reply["id"]

    def send_group(self, members, body, kind="bulk", lifetime_s=3600, **more):
        text = base64.b64encode(body).decode()
        code, reply = self.call(
            "/v1/groups/messages", {"to": members, "class": kind, "lifetime_s": lifetime_s, "base64": text, **more}
        )
        need(code == 200, f"node {self.number} refused a group's message: {reply}")
        return {int(member): one["id"] for member, one in reply["members"].items()}

    def ask(self, *words):
        done = em(*words, "-s", self.socket, binary=self.binary)
        return done.stdout + done.stderr

    def publish(self, *names):
        return must("publish", *[f"fleet/decrees/{name}" for name in names], "-s", self.socket, binary=self.binary)

    def status(self):
        code, status = self.call("/v1/status")
        return status if code == 200 else {}

    def meets(self):
        return sorted(one["node"] for one in self.status().get("neighbours", []))

    def owed(self):
        return {one["class"]: one["messages"] for one in self.status().get("owed", []) if one["messages"]}

    def quarantine(self):
        found = []
        while page := self.call("/v1/quarantine" + (f"?after={found[-1]['id']}" if found else ""))[1]["messages"]:
            found += page
        return found

    def metric(self, name):
        lines = self.call("/metrics", raw=True)[1].decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"embermesh_{name} "))

    def log(self):
        return open(f"{self.folder}/log").read()

    def disk_has(self, needle):
        return any(needle in open(f"{self.data}/{name}", "rb").read() for name in os.listdir(self.data))


class Reader:
    """Follows the inbox or the reports. Its position and its record are in memory, and so off the node's disk."""

    def __init__(self, node, log="inbox", pause=lambda: 0, paused=False):
        self.node, self.log, self.pause, self.items, self.position = node, log, pause, [], None
        self.paused, self.error, self.outdated = paused, None, []
        background(self.follow)

    def follow(self):
        while True:
            if self.paused:
                time.sleep(0.05)
                continue
            code, page = self.node.call(
                f"/v1/{self.log}?wait_s=1" + (f"&from={self.position}" if self.position else "")
            )
            if code != 200:
                self.error = page
                time.sleep(0.2)
                continue
            if self.paused:
                continue
            new = [item | {"at": now()} for item in page.get("entries") or page.get("reports") or []]
            for item in (item for item in new if item.get("kind") == "message"):
                if "base64" in item:
                    item["body"] = base64.b64decode(item.pop("base64"))
                else:
                    code, body = self.node.call(f"/v1/messages/{item['id']}/body", raw=True)
                    item["body"] = body if code == 200 else None
            if any(item.get("body", b"") is None for item in new):
                time.sleep(0.2)
                continue
            self.items += new
            self.outdated += page.get("may_be_outdated", [])
            self.position, self.error = page["next"], None
            if page.get("wants_record"):
                had = {name: 1 for name in self.ids()}
                last = {name.split("-")[0]: name for name in self.ids() if "-task-" in name}
                skipped = {item["id"]: 1 for item in self.items if item["kind"] == "skipped"}
                self.node.call(
                    "/v1/record", {"covers_s": 86400, "had": had, "skipped": skipped, "last_tasks": list(last.values())}
                )
            time.sleep(self.pause() if new else 0)

    def ids(self):
        return [item["id"] for item in list(self.items) if item.get("kind") == "message"]

    def outcomes(self, message):
        return [item["outcome"] for item in list(self.items) if item["id"] == message]
