#!/usr/bin/env python3
"""run_tasks passes a task that was cancelled, and its issuer gets no report for as long as a file does not fit.

Promise: A3 and B46 (an expiry report when a path allows), A4 (skipped only when reported expired).
Likely cause: device.py, _take_one_ahead disclaims a skipped entry, but never acknowledges it out of order (`?skipped=true`) as the bridge does.
CONTROL=1: the files fit.
"""

from kit import *

post, device = fleet("post", "sensor")
post.start().follow("reports"), device.start(), post.has_met()
source = "import time\nfrom embermesh import run_tasks\nrun_tasks('tasks.db', lambda t: print(t.decode()) or time.sleep(6 * (t == b'slow')))"
device.program(source, cwd=small_disk("small", "16m" if CONTROL else "1m"))
for _ in range(2):
    post.call("/v1/files?to=2&class=bulk&lifetime_s=3600", os.urandom(2 << 20))
time.sleep(12)
batch = [
    {"to": 2, "class": "task", "text": text, "lifetime_s": s}
    for text, s in [("slow", 600), ("short", 600), ("last", 600)]
]
short = post.call("/v1/batches", {"messages": batch})["results"][1]["id"]
need(until(lambda: "slow" in text_of("program.out"), 30), "the first task did not run")
post.call(f"/v1/messages/{short}/cancel", {})
need(until(lambda: "last" in text_of("program.out"), 30), "the last task did not run")
is_reported, before = until(lambda: "expired" in post.outcomes(short), 95), post.outcomes(short)
subprocess.run(["mount", "-o", "remount,size=16m", "small"], check=True)
until(lambda: "expired" in post.outcomes(short), 15)
finish(
    int(not is_reported),
    f"ran {text_of('program.out').split()}; reports of the cancelled one: {before}; once there is room: {post.outcomes(short)}",
)
