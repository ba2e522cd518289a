"""The twelve nodes under audit, enrolled as docs/deploy.md says.

post 1 - 3 - 5 - 7 - 11     3 to 6 are relays, and 7 to 12 are sensors.
         |   | \\ |  /
         |   |   8          5 and 12 have small stores.
post 2 - 4 - 6 - 9
               \\ |
                10 - 12
"""

import secrets
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .client import Client

POSTS = (1, 2)
RELAYS = (3, 4, 5, 6)
SENSORS = (7, 8, 9, 10, 11, 12)
NODES = POSTS + RELAYS + SENSORS
LINKS = (
    *((1, 3), (2, 4), (3, 4), (3, 5), (4, 6), (5, 6)),
    *((5, 7), (5, 8), (7, 8), (7, 11), (8, 11), (6, 9), (6, 10), (9, 10), (10, 12)),
)
SMALL_STORES = {5: 1_000_000, 12: 128_000}


def cap_bytes(node: int) -> int:
    return SMALL_STORES.get(node, 256_000_000)


def neighbours(node: int) -> list[int]:
    return [a + b - node for a, b in LINKS if node in (a, b)]


@dataclass(frozen=True)
class Fleet:
    """The folder that `embermesh init` made, with the nodes' addresses and API token."""

    folder: Path

    @classmethod
    def enrol(cls, binary: Path, folder: Path, addresses: list[str]) -> "Fleet":
        if len(addresses) != len(NODES):
            raise ValueError(f"give {len(NODES)} addresses, not {len(addresses)}")
        fleet = cls(folder)
        _run(binary, "init", folder)
        (folder / "addresses").write_text("\n".join(addresses))
        _write_secret(folder / "token", secrets.token_hex(16))
        roles = {"post": POSTS, "truck": RELAYS, "sensor": SENSORS}
        rows = [f"{node},{role}\n" for role in roles for node in roles[role]]
        (folder / "nodes.csv").write_text("node,role\n" + "".join(rows))
        _run(binary, "enrol", folder, "--list", folder / "nodes.csv")
        for node in NODES:
            fleet._configure(node)
        return fleet

    def replace(self, binary: Path, node: int) -> None:
        _run(binary, "enrol", self.folder, "--replace", str(node))
        self._configure(node)

    def home(self, node: int) -> Path:
        return self.folder / "nodes" / str(node)

    def client(self, node: int) -> Client:
        host, port = self._address(node).split(":")
        return Client(host, int(port), self._token())

    def _token(self) -> str:
        return (self.folder / "token").read_text()

    def _address(self, node: int) -> str:
        """`HOST:PORT`, for its radio on UDP and its HTTP interface on TCP."""
        return (self.folder / "addresses").read_text().split()[NODES.index(node)]

    def _configure(self, node: int) -> None:
        peers = [self._address(peer) for peer in neighbours(node)]
        _write_secret(self.home(node) / "token", self._token())
        (self.home(node) / "clock").write_text("0")
        (self.home(node) / "node.toml").write_text(f"""\
storage_bytes = {cap_bytes(node)}

[radios.field]
rate_bps = 4000000
mtu = 1200
bind = "{self._address(node)}"
peers = {peers}

[api.tcp]
listen = "{self._address(node)}"
token_file = "token"

[faults]
clock_offset_file = "clock"
""")


def _write_secret(path: Path, text: str) -> None:
    path.touch(mode=0o600)
    path.write_text(text)


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
