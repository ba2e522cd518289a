#!/usr/bin/env python3
"""As small-store-runs-a-copys-batch-twice.py, but LATER (1) more overtaken tasks run before the restore.
LATER=0 is the control."""

import collections

from gate import *

count, store = int(os.environ.get("COUNT", 64)), 1_000_000 if CONTROL else int(os.environ.get("STORE", 98304))


class Stepped(Gate):
    def pump(self, source, sink, may_stall):
        if may_stall:
            self.sink = sink
        super().pump(source, sink, may_stall)

    def step(self):
        held, self.held = self.held, b""
        self.sink.sendall(held)


mosquitto("max_inflight_messages 0")
gate = Stepped()
post, device = fleet("post", "sensor", settings={1: BRIDGE, 2: f"storage_bytes = {store}\n"})
post.start()
device.start().follow("inbox")
post.has_met()
app = Mqtt("app", "embermesh/1/reply")
time.sleep(6)
ask = lambda key: app.publish(
    "embermesh/1/send", {"to": 2, "class": "task", "key": key, "lifetime_s": 3600, "text": key}
)
gate.is_stalled = True
ask("first")
need(until(lambda: b"/mark/" in gate.held, 10), "the post did not take the request")
for n in range(count):
    ask(f"k{n}")
time.sleep(1)
for _ in range(4):
    gate.step()
    if until(lambda: b"first" in device.bodies(), 2):
        break
need(until(lambda: b"/mark/" in gate.held, 10), "the post did not take the batch")
time.sleep(1)
post.send(2, "task", "local")
need(until(lambda: b"local" in device.bodies(), 10), "no local task")
need(device.bodies() == [b"first", b"local"], "the batch left early")
gate.is_open = False
post.kill()
shutil.copytree(post.folder, "backup", ignore=shutil.ignore_patterns("*.sock"))
if os.environ.get("BROKER"):
    gate.is_stalled, gate.is_open = False, True  # The broker is in reach again.
post.start()
until(lambda: len(device.bodies()) >= count + 2, 30)
once = len(device.bodies()) - 2
later = int(os.environ.get("LATER", 1))
gate.held, gate.is_stalled, gate.is_open = b"", False, True
time.sleep(14)
gate.is_stalled = True
ask("second")
need(until(lambda: b"/mark/" in gate.held, 20), "the post did not take the second request")
for n in range(later):
    ask(f"late{n}")
time.sleep(1)
for _ in range(4):
    gate.step()
    if until(lambda: b"second" in device.bodies(), 2):
        break
time.sleep(1)
post.send(2, "task", "local2")
need(until(lambda: b"local2" in device.bodies(), 10), "no second local task")
gate.is_stalled = False
gate.step()
need(until(lambda: sum(b.startswith(b"late") for b in device.bodies()) == later, 20), "no later tasks")
print(device.bodies()[-4:])
time.sleep(3)
post.kill()
gate.is_open = bool(os.environ.get("BROKER"))
shutil.rmtree(post.folder)
shutil.copytree("backup", post.folder)
post.start().send(2, "task", "last")
need(until(lambda: b"last" in device.bodies(), 60), "the last task did not come")
time.sleep(3)
twice = [body.decode() for body, times in collections.Counter(device.bodies()).items() if times > 1]
finish(
    int(bool(twice)),
    f"store {store}: the first start sent {once} of {count}; {len(twice)} ran twice: {twice[:3]}...; skipped {sum(e['kind'] == 'skipped' for e in device.entries)}",
)
