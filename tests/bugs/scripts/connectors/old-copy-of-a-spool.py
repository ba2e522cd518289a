#!/usr/bin/env python3
"""A gateway's spool is restored from a copy, and its node keeps its disk. CONTROL=1 only restarts the gateway.

HOW=waiting: a peer's task was in the copy, and has run since. It must not run again.
HOW=keyless: the node has no room for the task's key. The task may wait, if the peer is not acknowledged, but must not run twice.
HOW=lost: a peer offers a reading after the copy, while the node is down. If it was acknowledged, it must arrive.
HOW=repeat: a peer's task has run since the copy, and the peer repeats it. It must not run again.
HOW=busy: an exported task was in the copy, and the peer has had it since. Its issuer must hear only that.
HOW=quiet: the same, and nothing else came for the gateway in between."""

from kit import *

HOW = os.environ.get("HOW", "quiet")
other, edge = fleet("post", "post")
own = settings(2, 1, top="storage_bytes = 200000" * (HOW == "keyless"))
other.start(settings(1, 2))
edge.start(own)
gateway = Gateway("gateway", edge, listens(peer='classes = ["task", "reading"]'))
inbox, reports = Follower(other), Follower(other, "reports")


def copy():
    stop(gateway.process)
    shutil.copytree("gateway/spool", "copy")


def restore():
    stop(gateway.process)
    if not CONTROL:
        shutil.rmtree("gateway/spool")
        shutil.copytree("copy", "gateway/spool")


def has_no_room_for_keys():
    fillers = [{"to": 1, "class": "task", "lifetime_s": 600, "text": "", "key": os.urandom(8).hex()} for _ in range(50)]
    return "too_many_keys" in str(api(edge, "/v1/batches", {"messages": fillers}))


if HOW == "keyless":
    need(has_no_room_for_keys, 100, "the node's last key")

if HOW == "lost":
    reading = bundle((1, 3), b"wind", 0)
    copy()
    gateway.start()
    stop(edge.process)
    answer = Peer().send(reading)
    restore()
    edge.start(own)
    gateway.start()
    answer == "ack" or Peer().send(reading) == "ack" or unproven("refused again")
    until(inbox.bodies, 20)
    finish(inbox.bodies() == [b"wind"], f"the peer was answered {answer}, and the device had {inbox.bodies()}")

if HOW in ("waiting", "keyless", "repeat"):
    task = bundle((1, 1), b"drop", 0)
    stop(edge.process)
    HOW == "repeat" or Peer().send(task) or unproven("not answered")
    copy()
    edge.start(own)
    gateway.start()
    waits = Peer().send(task) != "ack" and HOW == "keyless"
    waits or need(lambda: b"drop" in inbox.bodies(), 30, "the task")
    time.sleep(1)
    restore()
    gateway.start()
    peer = Peer()
    HOW == "repeat" and peer.send(task)
    peer.send(bundle((1, 1), b"land", 1))
    time.sleep(10) if waits else need(lambda: b"land" in inbox.bodies(), 30, "the next task")
    ran = [body for body in inbox.bodies() if body]
    finish(ran == ([] if waits else [b"drop", b"land"]), f"the device ran {ran}")

task = submit(other, 2, "task", "drop", lifetime_s=15)
need(lambda: reports.outcomes(task) or edge.status()["inbox_unread"], 10, "the task")
time.sleep(1)
copy()
gateway.start()
peer = Peer()
need(lambda: peer.got, 10, "the export")
if HOW == "busy":
    reading = submit(other, 2, "reading", "wind", receipt=True)
    need(lambda: reports.outcomes(reading), 10, "the reading")
time.sleep(1)
restore()
gateway.start()
until(lambda: reports.outcomes(task)[1:], 25)
finish(reports.outcomes(task) == ["delivered"], f"the peer had the task, and its issuer heard {reports.outcomes(task)}")
