#!/usr/bin/env python3
"""A killed broker must be sent again what it lost, also if its answer about the mark is lost. CONTROL=1 loses no answer."""

from types import SimpleNamespace

from kit import *


class LosingCable(Cable):
    is_armed = False

    def take(self, source, line, way):
        def recv(size):
            data = source.recv(size)
            if self.is_armed and way == "lose_up" and b"/mark/" in data:
                self.is_armed, self.lose_down = False, True
                threading.Timer(2, self.cut).start()
            return data

        super().take(SimpleNamespace(recv=recv), line, way)


post, device = fleet("post", "post")
broker, cable, user = Mosquitto(), LosingCable(1884, 1883), Consumer("user", "embermesh/2/task/#")
user.client.disconnect()
user.client.loop_stop()
broker.process.send_signal(signal.SIGUSR1)
need(lambda: os.path.exists("broker/mosquitto.db"), 5, "the save")
post.start(settings(1, 2))
device.start(settings(2, 1) + bridge(port=1884))
reports = Follower(post, "reports")
task = submit(post, 2, "task", "climb")
need(lambda: reports.outcomes(task), 30, "the receipt")
time.sleep(3)
stop(broker.process, signal.SIGKILL)
cable.is_armed = not CONTROL
broker.start()
time.sleep(10)
user = Consumer("user")
submit(post, 2, "task", "land")
had = lambda: list(dict.fromkeys(it["text"] for it in user.on("task")))
need(lambda: "land" in had(), 40, "the second task")
finish(had() == ["climb", "land"], f"the consumer had {had()}; the first was {reports.outcomes(task)}")
