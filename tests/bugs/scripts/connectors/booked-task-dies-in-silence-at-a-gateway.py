#!/usr/bin/env python3
"""A task is exported by way of a second gateway. The near gateway's node is killed between the gateway's booking and its
submission (a relay on the socket only times that), and is off until the task's lifetime is over. The task never ran, so its
issuer must get a failed result. CONTROL=1 leaves out the kill, so the task waits in the mesh for the absent far gateway."""

from kit import *

post, near, far = fleet("post", "truck", "truck")
post.start(settings(1, 2))
near.start(settings(2, 1, 3))
os.mkdir("relay")
door = socket.socket(socket.AF_UNIX)
door.bind("relay/api.sock")
door.listen()
killed = []


def copy(source, sink, is_up):
    try:
        while data := source.recv(1 << 16):
            if is_up and b'"booking":"' in data and not killed and not CONTROL:
                time.sleep(1)  # the issuer's receipt is on its way
                stop(near.process, signal.SIGKILL)
                killed.append(1)
                break
            sink.sendall(data)
    except OSError:
        pass
    for end in (source, sink):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def relay():
    while True:
        one, other = door.accept()[0], socket.socket(socket.AF_UNIX)
        if other.connect_ex(f"{near.folder}/api.sock"):
            one.close()
            continue
        for args in ((one, other, True), (other, one, False)):
            threading.Thread(target=copy, args=args, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
reports = Follower(post, "reports")
g2 = Gateway(
    "near",
    Node("relay"),
    'mesh = ["ipn:1-9"]\nexport.to = "ipn:7000.1"\n[[gateways]]\nnode = 3\nreaches = ["ipn:7000"]\n',
)
need(lambda: post.status()["neighbours"], 20, "the meeting")
task = submit(post, 2, "task", "drop retardant", lifetime_s=8)
CONTROL or need(lambda: killed, 7, "the submission")
time.sleep(11)
CONTROL or near.start(settings(2, 1, 3))
need(lambda: "delivered" in reports.outcomes(task), 20, "the gateway's receipt")
far.start(settings(3, 2))
g3 = Gateway("far", far, listens(top="") + '[[gateways]]\nnode = 2\nreaches = ["ipn:8000"]\n')
peer = Peer()
heard = lambda: [
    {k: v for k, v in it.items() if k not in ("id", "at", "next")} for it in reports.items if it["id"] == task
]
ran = lambda text: any(it["payload"] == text for it in peer.got)
submit(post, 2, "task", "return to base")
need(lambda: ran(b"return to base"), 40, "a later task at the peer")
good = until(lambda: "finished" in reports.outcomes(task), 70) is not None
finish(good, f"the peer had the task: {ran(b'drop retardant')}, and had the later one; the issuer heard {heard()}")
