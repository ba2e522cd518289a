"""The commands and the device of docs/groups.md, as printed."""

import re
import subprocess
from pathlib import Path

from rig import BINARY, eventually
from test_client import PACKAGE
from test_first_programs import start

MANUAL = (PACKAGE / "../../docs/groups.md").read_text()
COMMANDS = re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL)[0]
DEVICE = re.findall(r"```python\n(.*?)```", MANUAL, re.DOTALL)[0]


def test_a_device_installs_the_file_that_the_task_names_and_not_its_namesake(rig):
    post, _ = rig.enrol().start(1, "[post]"), rig.start(2)
    start(rig, [DEVICE])
    post.send_order("2", b"old" * 3000, file="v2.bin", key="draft", lifetime_s=600)
    eventually(lambda: post.order("draft").state == "delivered")

    (rig.folder / "v2.bin").write_bytes(image := b"new" * 30_000)
    (rig.folder / "embermesh").symlink_to(Path(BINARY).absolute())
    settings = {"PATH": f"{rig.folder}:{rig.environment['PATH']}", "EMBERMESH_SOCKET": str(rig.home(1) / "api.sock")}
    subprocess.run(["sh", "-ec", COMMANDS], cwd=rig.folder, env=rig.environment | settings, check=True, timeout=120)
    eventually(lambda: post.order("install-v2").state == "done")
    assert (rig.folder / "firmware.bin").read_bytes() == image

    missing = post.send_order("2", f"install {'0' * 64} v2.bin", lifetime_s=600)
    eventually(lambda: post.order(missing.key).state == "incomplete")
    assert (rig.folder / "firmware.bin").read_bytes() == image
