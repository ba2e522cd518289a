"""A position or a record in memory would be gone after a reboot, though every sync succeeded."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import embermesh

OVERLAY = """mkdir lower memory; mount -t {} none memory; mkdir memory/upper memory/work
    mount -t overlay overlay -o lowerdir=lower,upperdir=memory/upper,workdir=memory/work kept; umount -l memory"""
MOUNTS = [
    ("mount -t tmpfs none kept", "a tmpfs"),
    ("mount -t ramfs none kept", "a ramfs"),
    (OVERLAY.format("tmpfs"), "an overlay in memory"),
    (OVERLAY.format("ramfs"), "an overlay in memory"),
]


@pytest.mark.parametrize("keeper", ["FileBookmark", "Recorder"])
@pytest.mark.parametrize(("mount", "kind"), MOUNTS)
def test_a_place_in_memory_is_refused_unless_it_is_asked_for(tmp_path, keeper, mount, kind):
    script = f"""mkdir kept; {mount}
        keep() {{ {sys.executable} -B -c 'import embermesh; embermesh.{keeper}("kept/inbox")'; }}
        EMBERMESH_VOLATILE=1 keep; echo permitted; EMBERMESH_VOLATILE= keep"""
    environment = os.environ | {"PYTHONPATH": str(Path(embermesh.__file__).parent.parent)}
    command = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script]
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False)
    assert done.stdout == "permitted\n"
    assert f"it is on {kind}, so a reboot would lose it" in done.stderr
