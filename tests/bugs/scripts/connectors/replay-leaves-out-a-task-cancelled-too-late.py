#!/usr/bin/env python3
"""Tasks, alerts and readings to a bridge, under F: broker kills, saves, post kills, cuts. Cancels some. The consumer is away until the end."""

import itertools
import os
import random

from kit import *

F = os.environ.get("F", "broker").split(",")
post, device = fleet("post", "post")
broker, cable = Mosquitto(), Cable(1884, 1883, float(os.environ.get("DELAY", "0.01")))
user = Consumer("user", "embermesh/2/#")
user.client.disconnect()
user.client.loop_stop()
up = lambda: device.start(settings(2, 1) + bridge(port=1884))
post.start(settings(1, 2))
up()
reports = Follower(post, "reports")
time.sleep(3)
broker.process.send_signal(signal.SIGUSR1)
time.sleep(1)
going, did = True, []


def faults():
    while going:
        time.sleep(random.uniform(1, 6))
        f = random.choice(F)
        did.append((len(sent), f))
        if f in ("post", "both"):
            stop(device.process, signal.SIGKILL)
        if f in ("broker", "both"):
            stop(broker.process, signal.SIGKILL)
            broker.start()
        if f in ("post", "both"):
            up()
        if f == "save":
            broker.process.send_signal(signal.SIGUSR1)
            time.sleep(0.3)
        if f == "cut":
            cable.cut()


sent = []
cancelled = set()
t = threading.Thread(target=faults, daemon=True)
t.start()
for i in range(int(os.environ.get("N", "400"))):
    k = random.choice(("task", "task", "bulk", "reading"))
    sent.append(submit(post, 2, k, str(i), receipt=True))
    time.sleep(0.1)
    if k == "task" and random.random() < float(os.environ.get("CANCEL", str(0 if CONTROL else 0.1))):
        cancelled.add(i)
        api(post, f"/v1/messages/{sent[-1]}/cancel", b"")
going = False
t.join()
time.sleep(15)
user.client.reconnect()
user.client.loop_start()
time.sleep(10)
got = list(dict.fromkeys(it["id"] for _, it in user.got if "text" in it))
ts = [sent.index(i) for i in got if "task" in i]
lost = [n for n, i in enumerate(sent) if "delivered" in reports.outcomes(i) and i not in got]
false = [n for n, i in enumerate(sent) if "expired" in reports.outcomes(i) and i in got]
print(did)
print("ids", [sent[n] for n in lost[:6]], [l[11:] for l in device.log() if "no longer" in l or "record" in l][:3])
print(
    "lost and not cancelled",
    [n for n in lost if n not in cancelled],
    [(n, reports.outcomes(sent[n]), [t for t, it in user.got if it.get("id") == sent[n]]) for n in lost[:3]],
)
print("inversions", [(a, b) for a, b in itertools.pairwise(ts) if a > b])
if lost and os.environ.get("KEEP"):
    shutil.copytree(device.folder, f"{os.environ['KEEP']}/{os.getpid()}", ignore=shutil.ignore_patterns("*.sock"))
    print(os.getpid(), [sent[n][-4:] for n in lost])
finish(
    not lost and not false and ts == sorted(ts),
    f"lost {len(lost)} {lost[:20]} false {false} ordered {ts == sorted(ts)} got {len(got)} of {len(user.got)}; open {sum(not reports.outcomes(i) for i in sent)}",
)
