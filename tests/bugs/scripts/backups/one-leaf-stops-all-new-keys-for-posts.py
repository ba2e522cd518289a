#!/usr/bin/env python3
"""In a fleet with the brief's 12 posts and one leaf, no post can get new keys, a successor or a colleague after two rounds of rotation.

Promise: G106 (`rotate`), F4 (adding nodes), and security.md, "A lost or captured node" (a revoked node's successor). No page gives a limit.
Trigger: each of 12 posts is rotated twice. Two posts are then captured, revoked and replaced, one is rotated, and one is added.
    CONTROL=1 has a sensor in place of the leaf.
Expected: each command succeeds.
Got: "leaf 13 has room for 4096 bytes of credentials", from then on for good, unless every leaf is revoked. The captured post gets no
    successor. Each failed command has already rewritten other nodes' credentials with keys that `members.csv` does not have.
Cause: crates/daemon/src/fleet/mod.rs. `register` lists every generation of every post, revoked or not, and `save` rewrites every leaf's
    image whenever a post's keys change. `leaf::write_image` then fails the whole command, although a deployed leaf needs no new image.
"""

from kit import *

enrol(*["post"] * 12, "sensor" if CONTROL else "leaf")
shutil.move("fleet/nodes", "deployed")
commands = [("rotate", "fleet", post) for _ in range(2) for post in range(1, 13)]
for post in 1, 2:
    commands += [("revoke", "fleet", post), ("enrol", "fleet", "--replace", post)]
commands += [("rotate", "fleet", 3), ("enrol", "fleet", "--node", 20, "--role", "post")]
failures = [
    f"{' '.join(map(str, words))}: {done.stderr.strip()}" for words in commands if (done := em(*words)).returncode
]
finish(int(bool(failures)), "\n".join(failures) or f"all {len(commands)} commands succeeded")
