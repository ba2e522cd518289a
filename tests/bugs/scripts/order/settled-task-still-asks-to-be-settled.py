#!/usr/bin/env python3
"""An issuer and its device both lose their disks, and a mirror brings the task. The application says that it lacks it.
The task must then run, or `trace` must stop asking the application to settle it. CONTROL=1 keeps the issuer's disk."""

import http.client
import json
import os
import shutil
import socket
import subprocess as sp
import sys
import tempfile
import time

B = os.path.abspath(sys.argv[1])
if not os.environ.get("INSIDE"):
    os.environ["INSIDE"] = "1"
    os.execvp(
        "unshare", ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, os.path.abspath(__file__), B]
    )
sp.run(["ip", "link", "set", "lo", "up"], check=True)
home = tempfile.mkdtemp()
os.chdir(home)
os.environ["HOME"] = home


def em(*a):
    return sp.run([B, *map(str, a)], capture_output=True, text=True, check=False).stdout.strip()


def at(n, verb, *a):
    return em(verb, "-s", f"f/nodes/{n}/api.sock", *a)


def api(n, path, body=None):
    c = http.client.HTTPConnection("node")
    c.sock = socket.socket(socket.AF_UNIX)
    c.sock.connect(f"f/nodes/{n}/api.sock")
    c.request("POST" if body else "GET", path, body and json.dumps(body), {"Content-Type": "application/json"})
    return json.loads(c.getresponse().read() or "null")


def until(test, s):
    end = time.time() + s
    while time.time() < end:
        if test():
            return True
        time.sleep(0.5)


def need(ok, why):
    if not ok:
        print("proves nothing:", why)
        sys.exit(2)


up = {}


def start(n):
    up[n] = sp.Popen([B, "node", "--settings", f"f/nodes/{n}/node.toml"], stderr=sp.DEVNULL)
    need(until(lambda: at(n, "status"), 20), "no start")


def wipe(n):
    up[n].kill()
    up.pop(n).wait()
    shutil.rmtree(f"f/nodes/{n}/data")
    os.mkdir(f"f/nodes/{n}/data")


em("init", "f")
for n, role, peers in (1, "post", [2]), (2, "truck", [1, 3]), (3, "sensor", [2]):
    em("enrol", "f", "--node", n, "--role", role)
    with open(f"f/nodes/{n}/node.toml", "a") as f:
        f.write(
            f'[radios.field]\nrate_bps = 1000000\nmtu = 1200\nbind = "127.0.0.{n}:4556"\npeers = {json.dumps([f"127.0.0.{p}:4556" for p in peers])}\n'
        )
try:
    for n in 1, 2, 3:
        start(n)
    time.sleep(3)
    wipe(3)
    task = at(1, "send", "--to", 3, "--class", "task", "--lifetime", "1h", "go")
    need(until(lambda: api(1, f"/v1/messages/{task}")["copies_on"], 40), "no second copy")
    if not os.environ.get("CONTROL"):
        wipe(1)
        start(1)
    start(3)
    api(3, "/v1/inbox")
    need(
        until(lambda: task in api(3, "/v1/doubts")["ids"], 40),
        f"never in doubt: {[api(n, f'/v1/messages/{task}') for n in up]}",
    )
    api(3, "/v1/doubts", {"had": [], "lacks": [task]})
    if until(lambda: '"message"' in json.dumps(api(3, "/v1/inbox")), 60):
        print("the task ran")
        sys.exit(0)
    said = [api(n, f"/v1/messages/{task}").get("waiting_for") for n in (1, 3)]
    print(
        f"60 s after `lacks` it has not run; doubts {api(3, '/v1/doubts')['ids']}; blocking {api(1, '/v1/status')['blocking_tasks']}; issuer and device say it waits for {said}"
    )
    sys.exit(int("to settle it" in str(said[1])))
finally:
    for p in up.values():
        p.kill()
        p.wait()
    shutil.rmtree(home)
