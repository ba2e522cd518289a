"""What scripts about a post's alerts and history need beyond the kit."""

from kit import *


def alerts(post):
    return (post.call("/v1/post/alerts?max=1000") or {}).get("alerts", [])


def history(post, *words):
    done = post.command("post", "history", *words)
    need(done.returncode == 0, f"no history: {done.stderr}")
    return [line.split(",") for line in done.stdout.splitlines()[1:]]


def reboot(node, clock_offset_s):
    """The node's next start is on a new boot, in this script's own mounts. Needs `[faults] clock_offset_file = "clock"`."""
    import uuid

    with open(f"{node.folder}/clock", "w") as file:
        file.write(str(round(clock_offset_s)))
    with open(boot := f"{FOLDER}/boot-{uuid.uuid4()}", "w") as file:
        print(uuid.uuid4(), file=file)
    subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)
    return node
