#!/usr/bin/env python3
"""run_tasks, with a file that does not fit and a page of messages behind it. Two tasks come together. The first takes 12 s, and the
second is cancelled meanwhile. It never starts, so it must end `expired`. CONTROL=1: only 3 messages follow the file."""

from kit import *

post, device = fleet("post", "sensor")
post.start().follow("reports"), device.start(), post.has_met()
disk = small_disk("small", "1m")
device.program(
    "import time\nfrom embermesh import run_tasks\nrun_tasks('tasks.db', lambda t: print(t.decode()) or time.sleep(12))",
    cwd=disk,
)
send_file = lambda size: post.call("/v1/files?to=2&class=bulk&lifetime_s=3600", os.urandom(size))["id"]
send_file(2 << 20)
need(until(lambda: "No space left" in text_of("program.err"), 30), "the file fitted")
for i in range(3 if CONTROL else 40):
    send_file(60_000)
time.sleep(12)
batch = [{"to": 2, "class": "task", "lifetime_s": 3600, "text": text} for text in ("first", "second")]
second = post.call("/v1/batches", {"messages": batch})["results"][1]
second = second.get("id") or second["accepted"]["id"]
time.sleep(4)
post.call(f"/v1/messages/{second}/cancel", b"")
until(lambda: "expired" in post.outcomes(second), 45)
early = post.outcomes(second)
subprocess.run(["mount", "-o", "remount,size=50m", disk], check=True)
until(lambda: {"expired", "in_doubt"} & set(post.outcomes(second)), 40)
need("second" not in text_of("program.out"), "it ran")
finish(
    int("expired" not in early),
    f"ran {text_of('program.out').split()}; the second's reports after 45 s: {early}; once the file fits: {post.outcomes(second)}",
)
