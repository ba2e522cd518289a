#!/usr/bin/env python3
"""run_tasks, with a file that does not fit and a page of messages behind it. A message with 10 s to live comes, and then a task, which runs.
The application never gets the message, so it must end `expired`. CONTROL=1 sends no task."""

from kit import *

post, device = fleet("post", "sensor")
post.start().follow("reports"), device.start(), post.has_met()
disk = small_disk("small", "1m")
device.program("from embermesh import run_tasks\nrun_tasks('tasks.db', lambda t: print(t.decode()))", cwd=disk)
send_file = lambda size, life=3600: post.call(f"/v1/files?to=2&class=bulk&lifetime_s={life}", os.urandom(size))["id"]
send_file(2 << 20)
need(until(lambda: "No space left" in text_of("program.err"), 40), "the file fitted")
for i in range(40):
    send_file(60_000)
time.sleep(15)
short = send_file(100, 10)
time.sleep(2)
CONTROL or post.send(2, "task", "go")
until(lambda: "expired" in post.outcomes(short), 45)
early = post.outcomes(short)
subprocess.run(["mount", "-o", "remount,size=50m", disk], check=True)
until(lambda: {"expired", "in_doubt"} & set(post.outcomes(short)), 40)
need(short not in os.listdir(f"{disk}/tasks.db.received"), "it was saved")
finish(
    int("expired" not in post.outcomes(short)),
    f"ran {text_of('program.out').split()}; its reports after 45 s: {early}; once the file fits: {post.outcomes(short)}",
)
