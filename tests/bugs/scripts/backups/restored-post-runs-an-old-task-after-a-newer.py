"""A4, B22, B23: one issuer's tasks run in the order issued. guarantees.md: "An older task that neither knew of is skipped if a
newer one has run."

Trigger: the manual's own case for `--replace`. A post with an MQTT bridge accepts "fly north" for a drone that is out of reach, and
is backed up. It loses both folders, begins empty ones, and an operator sends "land", which runs. Then the backup is fetched and
put back with `post restore --replace data,post`. The drone has had no task from the start that accepted "fly north".
HOW=console is the same at a post that has a console and no bridge, and whose reports nobody reads.
Expected: "fly north" never runs. It is skipped if a position shows which start was the later. Otherwise the empty disk might
have come before the backup's, so the task waits, is named as a blocker, and is skipped once it is cancelled.
Got: "fly north" runs after "land", and both are reported `delivered`. The drone asks the post which is the earlier, and the post
vouches for the old task.
Cause: only the position in the *reports* tells the outbox that its disk is old (crates/node/src/outbox/reports.rs, `note_outdated`;
predecessors.rs, `vouch`). `post restore` knows that, but crates/post/src/backup.rs, `outdate_the_node` spoils only the inbox's
bookmark, and without a bridge does nothing at all. So no limit of design is involved.

With CONTROL=1 only `data` is lost and restored, or with HOW=console an application reads the reports.
"""

import sys

sys.dont_write_bytecode = True
from kit import *

HAS_BRIDGE = os.environ.get("HOW") != "console"
enrol("post", "drone")
if HAS_BRIDGE:
    broker(), Consumer()
links()
post, drone = Node(1, [2], rest=BRIDGE if HAS_BRIDGE else "[post]").start(), Node(2, [1]).start()
inbox = Reader(drone)
if CONTROL and not HAS_BRIDGE:
    Reader(post, "reports")
time.sleep(2)
old = post.send(2, "fly north", "task")
time.sleep(2)
need(post.tool("post", "backup", "backup").returncode == 0, "the backup failed")
lost = ["data"] if CONTROL and HAS_BRIDGE else ["data", "post"]
post.stop(signal.SIGKILL).lose(*lost)
os.mkdir(post.data)
links((1, 2))
need(until(post.start().meets, 60), "the post did not begin anew")
new = post.send(2, "land", "task")
need(until(lambda: new in inbox.ids(), 60), "the newer task did not run")
time.sleep(3)
post.stop()
need(post.tool("post", "restore", "backup", "--replace", ",".join(lost)).returncode == 0, "the restore failed")
post.start()
has_ended = lambda: old in [it["id"] for it in inbox.items]
need(
    until(lambda: has_ended() or old in post.status().get("blocking_tasks", []), 90),
    "the older task neither ended nor was named",
)
if not has_ended():
    post.call(f"/v1/messages/{old}/cancel", b"")
    need(until(has_ended, 60), "the cancellation did not end it")
say("the drone was given", [it.get("body", b"(skipped)").decode() for it in inbox.items])
if old in inbox.ids():
    finish(1, "BUG: the older task ran after the newer one")
finish(0, "right: the older task was skipped")
