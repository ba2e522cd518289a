#!/usr/bin/env -S python3 -B
"""A post runs 0.6.0, goes back to 0.5.0 with the copy of its data folder, and is upgraded. Its post folder stays in
place, and 0.5.0 opens that without a word. No byte is damaged, so the history must still export, with every reading.

$PREVIOUS names 0.5.0, and $LAST 0.6.0. In the control, no reading comes while the post runs 0.5.0 for the second time.
"""

from kit import *

need(time.time() % 3600 < 3540, "the hour is about to end")
enrol("post", "sensor", "sensor", binary=PREVIOUS)
links((1, 2), (1, 3))
post = Node(1, [2, 3], binary=PREVIOUS, rest="[post]\n").start()
sensors = [Node(number, [1], binary=PREVIOUS).start() for number in (2, 3)]
inbox, sent = Reader(post), []


def report(sensor):
    sent.append(sensor.send(1, f"temp_c={len(sent)}"))
    need(until(lambda: sent[-1] in inbox.ids(), 60), "a reading did not arrive")
    time.sleep(4)


def run(binary):
    post.binary = binary
    need(post.start().is_alive(), post.log())


report(sensors[0])
post.stop()
subprocess.run(["cp", "-a", post.data, "copy"], check=True)
run(os.environ["LAST"])
report(sensors[1])  # The first of this sensor in this hour.
post.stop()
shutil.rmtree(post.data)
shutil.move("copy", post.data)
run(PREVIOUS)
if not CONTROL:
    report(sensors[1])
say("0.5.0 exports:", post.ask("post", "history", "--field", "temp_c", "--last", "1d"))
post.stop()
run(BINARY)
report(sensors[1])
export = em("post", "history", "--field", "temp_c", "--last", "1d", "-s", post.socket)
say(export.stdout, export.stderr, post.status()["faults"], os.listdir(f"{post.folder}/post"))
rows = len(export.stdout.splitlines()[1:])
finish(
    int(export.returncode != 0 or rows != len(sent)),
    f"the export exits with {export.returncode}, and has {rows} of {len(sent)} readings",
)
