#!/usr/bin/env python3
"""$RELEASED is release 0.4.0, which calls messages delivered while their consumer is away. The broker is killed, and the post
is upgraded. The consumer must get all that is live, the tasks in order and before a new one, and the copies must then go.
With HOW=unusable, the upgraded post cannot open the copies at first."""

import fcntl

from kit import *

rig = sys.modules["rig"]
new, rig.BINARY = rig.BINARY, os.environ["RELEASED"]
post, source = fleet("post", "post")
broker = Mosquitto()
user = Consumer("user", "embermesh/1/+/+")
user.client.disconnect()
user.client.loop_stop()
broker.process.send_signal(signal.SIGUSR1)
post.start(settings(1, 2) + bridge())
source.start(settings(2, 1))
reports, picture = Follower(source, "reports"), os.urandom(600_000)
reading = {"to": 1, "class": "reading", "lifetime_s": 600, "text": "x", "receipt": True}
api(source, "/v1/batches", {"messages": [reading] * 1200})
api(source, "/v1/files?to=1&class=bulk&lifetime_s=600&receipt=true", picture)
for text, lifetime_s in ("climb", 600), ("drop", 12), ("turn", 600):
    submit(source, 1, "task", text, lifetime_s)
own = submit(post, 2, "reading", "late", 1, receipt=True)
need(lambda: [it["outcome"] for it in reports.items].count("delivered") == 1204, 10, "the receipts")
time.sleep(3)
stop(broker.process, signal.SIGKILL)
stop(post.process)
time.sleep(12)
rig.BINARY = new
held = os.open(f"{post.folder}/post/mqtt-messages", os.O_RDONLY)
if os.environ.get("HOW") == "unusable":
    fcntl.flock(held, fcntl.LOCK_EX)
post.start(settings(1, 2) + bridge())
submit(source, 1, "task", "land")
broker.start()
time.sleep(5)
os.close(held)


def take(client, _, publication):
    user.got.append((publication.topic, item := json.loads(publication.payload)))
    ack = {name: item[name] for name in ("id", "offset", "end", "outcome", "skipped") if name in item}
    client.publish("embermesh/1/ack", json.dumps(ack))


user.client.on_message = take
user.client.reconnect()
user.client.loop_start()
copies = lambda: [name for name in os.listdir(f"{post.folder}/post") if name.startswith("mqtt-")]
tasks = lambda: list(dict.fromkeys(it["text"] for it in user.on("task")))
until(lambda: not copies() and "land" in tasks(), 90)
joined = bytearray(len(picture))
for part in user.on("bulk"):
    body = base64.b64decode(part["base64"])
    joined[part["offset"] : part["offset"] + len(body)] = body
got = (
    len({it["id"] for it in user.on("reading")}),
    joined == picture,
    tasks(),
    {it["id"] for it in user.on("report")},
    copies(),
)
finish(got == (1200, True, ["climb", "turn", "land"], {own}, []), f"readings, file, tasks, reports and copies: {got}")
