"""A device has run 5 tasks, and holds 55 unread of 40 s, from two starts of their issuer. That is out of reach, and 16 KiB of the store are lost,
behind most of them. The application has its record. The tasks before the hole must run. CONTROL=1 leaves the store whole."""

from ops import *

enrol("post", "sensor")
post, device = Node(1, [2]).start(), Node(2, [1]).start()
reports, got, data = Reader(post, "reports"), [], f"{device.folder}/data"


def read(seconds, count):
    end = time.monotonic() + seconds
    while time.monotonic() < end and len(got) < count:
        lines = device.ask(
            "recv", "--position", "position", "--json", "--wait", "1s", "--count", count - len(got)
        ).stdout.splitlines()
        got.extend(item for item in map(json.loads, lines) if "id" in item)


need(until(post.neighbours, 20), "they did not meet")
read(2, 1)
tasks = [
    (
        post.send(2, (f"task {n} " + os.urandom(1000).hex())[:1900], "task", 40),
        time.sleep(0.05),
        n == 29 and (time.sleep(1), post.restart()),
    )[0]
    for n in range(60)
]
need(until(lambda: device.status()["inbox_unread"] == 60, 20), "the tasks did not arrive")
read(5, 5)
only_links()
device.stop()
if not CONTROL:
    segment = max((f"{data}/{name}" for name in os.listdir(data) if name.endswith(".log")), key=os.path.getsize)
    with open(segment, "r+b") as file:
        file.seek(len(file.read().rstrip(b"\0")) * 3 // 5 // 4096 * 4096)
        file.write(bytes(16384))
device.start()
need(CONTROL or "badly damaged" in device.log(), "the damage was too light")
read(45, 60)
only_links((1, 2))
read(30, 60)
time.sleep(3)
ran = [item for item in got if item["kind"] == "message"]
finish(
    len(ran) > 20,
    f"{len(ran)} of 60 ran, 5 of them before the damage; of task 10 its issuer heard {reports.outcomes(tasks[10])}",
)
