#!/usr/bin/env python3
"""A topic is handed from one post to another as docs/bridges.md says, while tasks are published, 10 a second. The new post is 100 ms
from the broker. Each task must get an id or a refusal. The new post has used the broker before, on its
default topic. CONTROL=1: it has not. BEFORE gives its earlier settings."""

from kit import *

old, new, drone = fleet("post", "post", "drone")
broker, cable = Mosquitto(), Cable(1884, 1883, float(os.environ.get("DELAY", 0.05)))
MORE = 'topic = "fire"\nmay_send = true\nmay_drop = ["report"]'
old.start(settings(1, 3) + bridge(MORE))
drone.start(settings(3, 1, 2))
ran, dispatcher, sent = Follower(drone), Consumer("dispatcher", "fire/reply"), []


def publish(seconds):
    for _ in range(int(seconds * 10)):
        sent.append(f"k{len(sent)}")
        dispatcher.publish(
            "fire/send", {"to": 3, "class": "task", "lifetime_s": 600, "key": sent[-1], "text": sent[-1]}
        )
        time.sleep(0.1)


time.sleep(3)
if not CONTROL:
    new.start(settings(2, 3) + bridge(os.environ.get("BEFORE", ""), 1884))
    time.sleep(6)
    stop(new.process)
publish(1)
need(lambda: len(dispatcher.on("reply")) == 10, 20, "the old post's replies")
dispatcher.publish("fire/claim", b"", retain=True)
threading.Thread(target=new.start, args=(settings(2, 3) + bridge(MORE, 1884),)).start()
publish(8)
publish(1)
unanswered = lambda: [key for key in sent if key not in {reply["key"] for reply in dispatcher.on("reply")}]
need(lambda: sent[-1].encode() in ran.bodies(), 40, "the last task")
until(lambda: not unanswered(), 15)
print(
    "ran:",
    len(ran.bodies()),
    "twice:",
    len(ran.bodies()) - len(set(ran.bodies())),
    "refused:",
    sum("refused" in it for it in dispatcher.on("reply")),
)
finish(not unanswered(), f"of {len(sent)} tasks, no post sent or refused {unanswered()}")
