#!/usr/bin/env python3
"""A stopped device's folder is given to its user with `chown -R`. A task that was never served must be `expired`.

The application keeps a position and no record. The control leaves out the `chown`.
With HOW=kill the device is killed, and not stopped.
"""

from kit import *

wires, post, device = fleet(["post", "sensor"], [(1, 2)])
post.follow("reports")
wires.join(1, 2)
assert until(lambda: device.meets() == [1], 60), "the two did not meet"
device.positions["inbox"] = device.call("/v1/inbox")["next"]
task = post.send(2, "task", b"drop the load", 20)["id"]
assert until(lambda: device.status().get("inbox_unread"), 15), "the task did not come"
device.kill(signal.SIGKILL if os.environ.get("HOW") == "kill" else signal.SIGTERM)
assert until(lambda: post.outcomes(task), 60), "the task was not overdue"
if not CONTROL:
    subprocess.run(["chown", "-R", str(os.getuid()), device.data], check=True)
device.start().follow("inbox")
assert until(lambda: post.outcomes(task)[1:], 90), "no outcome came"
finish(int("expired" not in post.outcomes(task)), f"a task that was never served has the reports {post.outcomes(task)}")
