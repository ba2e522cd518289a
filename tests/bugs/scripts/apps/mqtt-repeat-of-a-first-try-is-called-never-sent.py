#!/usr/bin/env python3
"""The bridge answers `booking_lapsed`, which means "never sent", for a task that has run. Booked anew, it runs twice.

Breaks C13, C10 (a booking holds after a lost disk) and A3.

Steps: a publisher books a task, and publishes it once, with `"first_try": true` as api.md advises. The post sends it,
but its link to the broker has just failed, and then the post is replaced. The broker repeats the request by itself,
while the device is out of reach. Told `booking_lapsed`, the publisher books the task again, as api.md says.
CONTROL=1 leaves out `first_try`.

Cause: the bridge passes the publisher's `first_try` on to the node (crates/post/src/once.rs:51), even in a request that
the broker has marked as a repeat (crates/post/src/mqtt/inward.rs, `answer`).

Kit: apps.
"""

import contextlib
import signal
import socket
import threading
import time

from kit import CONTROL, Mqtt, background, finish, fleet, mosquitto, need, until

listener, is_cut = socket.create_server(("127.0.0.1", 1884)), threading.Event()


def pump(source, sink, may_be_cut):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if not (may_be_cut and is_cut.is_set()):
                sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def link():
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", 1883))
        background(pump, near, far, True)
        background(pump, far, near, False)


def publish(text):
    task = {"to": 2, "class": "task", "text": text}
    booking = post.call("/v1/bookings", {"messages": [task]})["results"][0]["booking"]
    more = {"lifetime_s": 3600, "key": text, "booking": booking, "first_try": not CONTROL}
    publisher.publish("embermesh/1/send", task | more)


def reply_to(key):
    return next((reply for _, reply in publisher.got if reply["key"] == key), None)


mosquitto()
background(link)
publisher = Mqtt("publisher", "embermesh/1/reply")
bridge = '[post.mqtt]\nbroker = "127.0.0.1:1884"\nmay_send = true\nmay_drop = ["report"]'
post, device = fleet("post", "sensor", settings={1: bridge})
post.start(), device.start().follow("inbox"), post.has_met()
time.sleep(5)
publish("hello")
need(until(lambda: reply_to("hello"), 20), "the bridge took no request")
time.sleep(1)

is_cut.set()
publish("drop water")
need(until(lambda: b"drop water" in device.bodies(), 20), "the task did not run")
time.sleep(3)
post.wipe("data", "post")
device.process.send_signal(signal.SIGSTOP)
is_cut.clear()
post.start()
reply = need(until(lambda: reply_to("drop water"), 30), "no reply came")
device.process.send_signal(signal.SIGCONT)
cause = reply.get("refused", {}).get("cause", "accepted")
if cause == "booking_lapsed":
    publish("drop water")
until(lambda: device.bodies().count(b"drop water") > 1, 20)
runs = device.bodies().count(b"drop water")
finish(int(cause == "booking_lapsed" or runs > 1), f"the first reply was `{cause}`, and the task ran {runs} time(s)")
