#!/usr/bin/env python3
"""A member reads seven groups' files, and is then restored from a copy that was made after them all. Its application keeps
its position and no record. A task that is to wait for the first file expires. With CONTROL=1 the member only restarts."""

from kit import *

enrol("post", "sensor", "sensor")
post, member, other = Node(1, [2, 3], rest="[post]").start(), Node(2, [1]).start(), Node(3, [1]).start()
call = member.call
member.call = lambda path, *more, **named: None if path == "/v1/record" else call(path, *more, **named)
Reader(post), Reader(post, "reports"), Reader(other)
inbox = Reader(member)
need(until(lambda: post.meets() == [2, 3], 60), "they did not meet")
time.sleep(4)


def state(key):
    return post.call(f"/v1/post/orders/{key}")[1]["members"][0]["state"]


for name in "abcdefg":
    with open(name, "wb") as file:
        file.write(os.urandom(30_000))
    post.ask("group", "send", "2,3", "--file", name, "--key", name)
    need(until(lambda name=name: state(name) == "delivered", 60), "a file did not arrive")
    time.sleep(1)
member.stop()
shutil.copytree(member.data, "backup")
member.start()
later = post.send(2, "climb", "task")
need(until(lambda: later in inbox.ids(), 60), "a plain task did not arrive")
time.sleep(3)
member.stop()
if not CONTROL:
    shutil.rmtree(member.data)
    shutil.copytree("backup", member.data)
member.start()
time.sleep(15)
post.ask("group", "send", "2", "install", "--after", "a", "--key", "install")
need(until(lambda: state("install") in ("delivered", "expired"), 60), "the task came to no end")
finish(int(state("install") == "expired"), f"the member has the file, and the task is {state('install')}")
