"""Folders that only seem to be on a disk. A sync succeeds there, and a reboot takes everything."""

import errno
import os
import re
import tempfile
from pathlib import Path

# Set to 1, it lets a process keep in memory what should outlive a reboot, which spares a trial the need for a disk. It
# is off because a reboot then makes the application forget what it has had. Turn it on only where that may happen. See
# journal/disk-that-forgets.md.
VOLATILE_VARIABLE = "EMBERMESH_VOLATILE"
# A tmpfs counts 20 bytes for each entry of a folder, `.` and `..` among them. No file system on a disk does.
EMPTY_TMPFS_FOLDER_BYTES = 40


def ensure_lasting(path: Path) -> None:
    """Raises OSError if a reboot would take the file at `path`, which need not exist yet."""
    if os.environ.get(VOLATILE_VARIABLE) == "1":
        return
    folder = next(parent for parent in path.absolute().parents if parent.is_dir())
    if kind := _memory_under(folder):
        advice = f"keep it on a disk, or if it may be lost, set {VOLATILE_VARIABLE}=1"
        raise OSError(errno.EINVAL, f"it is on {kind}, so a reboot would lose it; {advice}", str(path))


def _memory_under(folder: Path) -> str | None:
    system = _file_system_of(folder)
    if system in ("tmpfs", "devtmpfs", "ramfs", "rootfs"):
        return f"a {system}"
    # An overlay reports the size of its upper layer, and a ramfs has none.
    if system == "overlay" and (os.statvfs(folder).f_blocks == 0 or _writes_to_tmpfs(folder)):
        return "an overlay in memory"
    return None


def _file_system_of(folder: Path) -> str | None:
    """None where there is no /proc. Python's `statvfs` leaves the type out."""
    try:
        mounts = Path("/proc/self/mountinfo").read_bytes()
    except OSError:
        return None
    device = folder.stat().st_dev
    found = re.search(rb"^\d+ \d+ %d:%d .* - (\S+)" % (os.major(device), os.minor(device)), mounts, re.MULTILINE)
    return found[1].decode() if found else None


def _writes_to_tmpfs(folder: Path) -> bool:
    """An overlay's upper layer may be out of reach. But a new folder is made in that layer, and shows its traits."""
    try:
        with tempfile.TemporaryDirectory(dir=folder) as probe:
            facts = os.stat(probe)
    except OSError:
        return False
    return (facts.st_size, facts.st_blocks) == (EMPTY_TMPFS_FOLDER_BYTES, 0)
