#!/usr/bin/env python3
"""Release 0.4.0 has called messages delivered while their consumer was away, and the broker was killed. The post is
upgraded. The consumer must get all that is live, the tasks in order and before a new one, and the copies must then go.
With HOW=unusable, the upgraded post cannot open the copies at first."""

import fcntl
from pathlib import Path

from kit import *

os.mkdir("fleet")
sh(f"tar -xzf {os.environ['EMBERMESH_SOURCE']}/fixtures/0.4.0-mqtt.tar.gz -C fleet")
Path("offset").write_text(str(int(Path("fleet/written-at").read_text()) + 15 - int(time.time())))
CLOCK = f"battery_clock = true\nfaults.clock_offset_file = '{FOLDER}/offset'"
post, source = Node("fleet/nodes/1"), Node("fleet/nodes/2")
own, picture = Path("fleet/ids").read_text().split()[1], bytes(range(250)) * 2400
broker = Mosquitto()
user = Consumer("user", "embermesh/1/+/+")
user.client.disconnect()
user.client.loop_stop()
stop(broker.process)
source.start(settings(2, 1, top=CLOCK))
held = os.open(f"{post.folder}/post/mqtt-messages", os.O_RDONLY)
if os.environ.get("HOW") == "unusable":
    fcntl.flock(held, fcntl.LOCK_EX)
post.start(settings(1, 2, top=CLOCK) + bridge())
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
