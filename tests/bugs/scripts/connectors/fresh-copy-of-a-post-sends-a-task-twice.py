#!/usr/bin/env python3
"""A running post is copied. Within seconds it sends a task, and is lost before the broker has its acknowledgement. The copy must
not send the task again. CONTROL=1 publishes the task 12 s after the copy."""

from types import SimpleNamespace

from kit import *


class LosingCable(Cable):
    def take(self, source, line, way):
        def recv(size):
            data = source.recv(size)
            self.lose_up |= way == "lose_up" and b'"key":"land"' in data and not is_restored
            return data

        super().take(SimpleNamespace(recv=recv), line, way)


post, drone = fleet("post", "drone")
broker, cable, user = Mosquitto(), LosingCable(1884, 1883), Consumer("user", "embermesh/1/#")
is_restored = False
start_post = lambda: post.start(settings(1, 2) + bridge("may_send = true", 1884))
task = lambda text: user.publish(
    "embermesh/1/send", {"to": 2, "class": "task", "lifetime_s": 600, "key": text, "text": text}
)
drone.start(settings(2, 1))
inbox = Follower(drone)
start_post()
time.sleep(1)
task("climb")
need(inbox.bodies, 20, "a first task")
time.sleep(0.5)
post.process.send_signal(signal.SIGSTOP)
shutil.copytree(post.folder, "copy", ignore=shutil.ignore_patterns("*.sock"))
post.process.send_signal(signal.SIGCONT)
time.sleep(12 * CONTROL)
task("land")
need(lambda: b"land" in inbox.bodies(), 20, "the task")
stop(post.process, signal.SIGKILL)
shutil.rmtree(post.folder)
shutil.copytree("copy", post.folder)
is_restored = True
cable.cut()
start_post()
need(lambda: [it for it in user.on("reply") if it["key"] == "land"], 30, "the reply")
until(lambda: inbox.bodies().count(b"land") > 1, 40)
finish(inbox.bodies().count(b"land") == 1, f"the drone ran {inbox.bodies()}")
