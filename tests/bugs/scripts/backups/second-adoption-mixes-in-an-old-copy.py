#!/usr/bin/env python3
"""`embermesh-adopt`, run again after a refusal, turns a sound store into a damaged one, and deletes the sound original.

Promise: F18 (an original is removed only once its copy is synced and checked, and the script can be run again), F19, and B3 with B28.
Trigger: a post that has run from its folder is moved into the package, on a machine whose /var/lib/embermesh/post is not empty. The
    script refuses. The post goes on running from its folder, and is adopted later, once the machine has been cleared as the error
    asks. A power cut or Ctrl-C in the first copy leaves the same. CONTROL=1 leaves out the first try.
Expected: the service has the post's store as it was, and delivers what its sensor sent during the move.
Got: the script and `check` succeed. The node finds its store damaged, and takes it for a lost disk. The alert and the readings
    that waited for it, which it never had, are in doubt and not delivered, unless the application keeps a record.
Cause: packaging/embermesh-adopt. `fail` in `copy_store` leaves the first copy of `data` with its mark `adopting`, and the next run does
    `cp -R` over a marked folder without emptying it. Segments that compaction has deleted meanwhile stay beside the new ones.
    `check_store` does not count that as a failure.
It needs root and $EMBERMESH_SOURCE. The package's files go into an overlay of this machine that only this script sees.
"""

from kit import *

need(SOURCE and os.geteuid() == 0, "this needs root and $EMBERMESH_SOURCE")
ROOT = "/mnt/root"
os.chmod(FOLDER, 0o755)
os.mkdir("state")
subprocess.run(
    f"""set -e; mount -t tmpfs scratch /mnt; cd /mnt; mkdir upper work root
    mount -t overlay -o lowerdir=/,upperdir=upper,workdir=work machine root
    mount -t tmpfs run root/run; mount -t proc proc root/proc
    for name in null urandom; do touch root/dev/$name; mount --bind /dev/$name root/dev/$name; done
    mkdir -p root/var/lib/embermesh root{FOLDER}; mount --bind {FOLDER} root{FOLDER}; mount --bind {FOLDER}/state root/var/lib/embermesh
    install {BINARY} root/usr/bin/embermesh; install {SOURCE}/packaging/embermesh-adopt root/usr/sbin
    install -D -m 644 {SOURCE}/packaging/node.toml root/usr/share/embermesh/node.toml
    chroot root sh -s configure <{SOURCE}/packaging/debian/postinst
    chroot root install -d -o embermesh /run/embermesh""",
    shell=True,
    check=True,
)


class Recordless:
    """The post, for an application that keeps its position and no record."""

    def call(self, path, *words, **more):
        return None if path == "/v1/record" else post.call(path, *words, **more)


def adopt():
    return subprocess.run(
        ["chroot", ROOT, "embermesh-adopt", f"{FOLDER}/{post.folder}"], capture_output=True, text=True
    )


enrol("post", "sensor")
post = Node(1, [2], top="storage_bytes = 20000000", rest="[post]", rate=100_000_000).start()
sensor = Node(2, [1], rate=100_000_000).start()
reader = Reader(Recordless())
first = sensor.send(1, "smoke=1")
need(until(lambda: first in reader.ids(), 30), "the first reading did not come")
if not CONTROL:
    post.stop()
    os.mkdir("state/post")
    open("state/post/left-over", "w").close()
    need("post is not empty" in adopt().stderr, "the first try was not refused")
    post.start()
    shutil.rmtree("state/post")

for _ in range(30):  # The log moves on.
    file = need(until(lambda: sensor.submit(1, os.urandom(1_000_000), "bulk")[1].get("id"), 60), "a file was refused")
need(until(lambda: file in reader.ids(), 60), "the files did not come")
time.sleep(3)
post.stop()
waiting = [sensor.send(1, "fire", "alert")] + [sensor.send(1, f"smoke={n}") for n in range(20)]
done = adopt()
if done.returncode != 0:
    finish(0 if os.path.exists(post.data) else 1, f"the script refused: {done.stderr.strip()}")

with open(f"{ROOT}/etc/embermesh/node.toml", "a") as settings:
    settings.write(
        '[radios.field]\nrate_bps = 100000000\nmtu = 1200\nbind = "127.0.0.1:4556"\npeers = ["127.0.0.2:4556"]\n[post]\n'
    )
service = (
    "setpriv --reuid embermesh --regid embermesh --init-groups env STATE_DIRECTORY=/var/lib/embermesh embermesh node"
)
children.append(subprocess.Popen(["chroot", ROOT, *service.split()], stderr=subprocess.DEVNULL))
post.socket = f"{ROOT}/run/embermesh/api.sock"
need(until(post.meets, 30), "the service did not meet its sensor")
until(lambda: set(waiting) <= set(reader.ids()), 90)
came, doubts = len(set(waiting) & set(reader.ids())), post.call("/v1/doubts")[1]["ids"]
damaged = post.metric("damaged_records")
finish(
    int(came < len(waiting)),
    f"{came} of {len(waiting)} waiting messages came, {len(doubts)} are in doubt, and {damaged:.0f} records are damaged",
)
