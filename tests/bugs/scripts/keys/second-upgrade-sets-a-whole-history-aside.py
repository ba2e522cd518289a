#!/usr/bin/env python3
"""A post runs 0.6.0, goes back to 0.5.0 with the copy of its data folder, gets one bad page in an old part of its history, and is
upgraded. The sound parts must still export. CONTROL=1 spoils nothing. STAY=1 leaves the post on 0.5.0."""

import glob
import sqlite3

from kit import *

# The node keeps 5% of its store for watchers, from which a new history is filled. A small store stands for a long history.
enrol("post", "sensor", binary=PREVIOUS)
links((1, 2))
post = Node(1, [2], binary=PREVIOUS, top="storage_bytes = 400000", rest="[post]\n").start()
sensor, inbox = Node(2, [1], binary=PREVIOUS).start(), Reader(post)
need(until(lambda: sensor.meets() == [1], 30), "the two did not meet")
for hour in range(590, -1, -1):
    sensor.send(1, f"temp_c={hour} wind={hour} rh={hour} volts={hour}", lifetime_s=25 * 86400, age_s=hour * 3600)
    time.sleep(0.06)
need(until(lambda: len(inbox.ids()) == 591, 60), "the readings did not arrive")
time.sleep(8)


def rows():
    done = em("post", "history", "--field", "temp_c", "--last", "7d", "-s", post.socket, binary=post.binary)
    say(done.stderr.strip(), post.status()["faults"])
    return len(done.stdout.splitlines()[1:])


before = need(rows(), "no history")
post.stop()
subprocess.run(["cp", "-a", post.data, "copy"], check=True)
post.binary = os.environ["LAST"]
need(post.start().is_alive(), post.log())
time.sleep(3)
post.stop()
shutil.rmtree(post.data)
shutil.move("copy", post.data)
post.binary = PREVIOUS
need(post.start().is_alive(), post.log())
sensor.send(1, "temp_c=2")
time.sleep(12)
post.stop()
[path] = glob.glob(f"{post.folder}/post/**/*.sqlite", recursive=True)
database = sqlite3.connect(path)
[(root,)] = database.execute("SELECT rootpage FROM sqlite_master WHERE name = 'hours'").fetchall()
database.close()
with open(path, "r+b") as file:
    file.seek((root - 1) * 4096)
    page = file.read(4096)
    need(page[0] == 2 and page[4] >= 3, "the table of hours has one page")
    cell = int.from_bytes(page[14:16], "big")
    file.seek((int.from_bytes(page[cell : cell + 4], "big") - 1) * 4096)  # The second leaf, over two weeks old.
    file.write(b"" if CONTROL else bytes(4096))
post.binary = PREVIOUS if os.environ.get("STAY") else BINARY
need(post.start().is_alive(), post.log())
sensor.send(1, "temp_c=1")
time.sleep(15)
after = rows()
finish(int(after < before), f"the last seven days had {before} rows, and has {after} after the start")
