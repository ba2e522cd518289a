"""A sensor beside its post, on mock modems with a duty cycle. The binary is the script's first argument."""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[4]
os.environ["EMBERMESH_BINARY"] = os.path.abspath(sys.argv[1])
sys.path[:0] = [str(ROOT / folder) for folder in ("tests", "tests/daemon", "clients/python")]

from embermesh import Node, Outgoing, Refused  # noqa: F401
from modems import SerialMock
from rig import Rig, eventually  # noqa: F401

POST, SENSOR, OVERHEAD_US = 1, 2, 2000


class Pair(Rig):
    def __init__(self, folder, rate_bps, duty_cycle):
        super().__init__(folder)
        self.enrol().environment["RUNTIME_DIRECTORY"] = str(folder)
        self.radio = f"mtu = 240\nrate_bps = {rate_bps}\noverhead_us = {OVERHEAD_US}\nduty_cycle = {duty_cycle}\n"
        channel = []
        self.modems = {node: SerialMock(channel, folder) for node in (POST, SENSOR)}

    def boot(self, node, radio="lora"):
        settings = f"[radios.{radio}]\nkiss = '{self.modems[node].address}'\n{self.radio}"
        (self.home(node) / "node.toml").write_text(settings)
        return self.restart(node)


@contextlib.contextmanager
def rationed_pair(rate_bps, duty_cycle):
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Pair(Path(folder), rate_bps, duty_cycle)) as pair:
        yield pair
