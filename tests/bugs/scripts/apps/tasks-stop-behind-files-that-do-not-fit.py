#!/usr/bin/env python3
"""run_tasks runs no task once a page's worth of other messages waits behind a file that does not fit.

One file of 2 MiB does not fit. 40 files of 60 kB follow (or with MANY=1, 1,100 short readings), and then three tasks.
Promise: first-programs.md, "A file that does not fit waits at the node, and tasks pass it"; A5.
Cause: device.py, _take_one_ahead: it looks at only one page from the stored position, and its idle read of 1,000 entries
fixes the waiting messages' places before any later task.
CONTROL=1: only 3 messages follow the file.
"""

from kit import *

post, device = fleet("post", "sensor")
post.start().follow("reports"), device.start(), post.has_met()
program = device.program(
    "from embermesh import run_tasks\nrun_tasks('tasks.db', lambda t: print(t.decode()))", cwd=small_disk("small", "1m")
)
send_file = lambda size: post.call("/v1/files?to=2&class=bulk&lifetime_s=3600", os.urandom(size))["id"]
send_file(2 << 20)
need(until(lambda: "No space left" in text_of("program.err"), 30), "the file fitted")
MANY = os.environ.get("MANY")
for i in range(3 if CONTROL else 1100 if MANY else int(os.environ.get("FILES", 40))):
    post.send(2, "reading", f"wind={i}") if MANY else send_file(60_000)
time.sleep(12)
tasks = [post.send(2, "task", f"t{i}") for i in range(3)]
ran = until(lambda: len(text_of("program.out").split()) == 3, 95)
finish(
    int(not ran),
    f"ran: {text_of('program.out').split()}; reports: {[post.outcomes(t) for t in tasks]}; program's exit: {program.poll()}",
)
