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
from dataclasses import asdict, dataclass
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

# Shorter than a client's timeout, since the applications here are not suspended with their nodes.
WAKE_EVERY_S = 6


@dataclass(frozen=True)
class Modem:
    rate_bps: int
    overhead_us: int
    duty_cycle: float = 0


MODEMS = {"sub-ghz": Modem(50_000, 2_000), "lora": Modem(5_470, 20_000, 0.1)}


@dataclass(frozen=True)
class Kit:
    """What the nodes have, and what they are used for."""

    radio: str = "ip"
    sleeps: bool = False
    is_varied: bool = False
    """Bodies pack, files and alerts go to any post, and posts give orders."""


def cap_bytes(node: int) -> int:
    return SMALL_STORES.get(node, 256_000_000)


def neighbours(node: int) -> list[int]:
    return [a + b - node for a, b in LINKS if node in (a, b)]


@dataclass(frozen=True)
class Fleet:
    """The folder that `embermesh init` made, with the nodes' addresses and API token."""

    folder: Path
    kit: Kit = Kit()

    @classmethod
    def enrol(cls, binary: Path, folder: Path, addresses: list[str], kit: Kit) -> "Fleet":
        if len(addresses) != len(NODES):
            raise ValueError(f"give {len(NODES)} addresses, not {len(addresses)}")
        fleet = cls(folder, kit)
        _run(binary, "init", folder)
        (folder / "addresses").write_text("\n".join(addresses))
        _write_secret(folder / "token", secrets.token_hex(16))
        roles = {"post": POSTS, "truck": RELAYS, "sensor": SENSORS}
        rows = [f"{node},{role}\n" for role in roles for node in roles[role]]
        (folder / "nodes.csv").write_text("node,role\n" + "".join(rows))
        _run(binary, "enrol", folder, "--list", folder / "nodes.csv")
        for node in NODES:
            fleet.configure(node)
        return fleet

    def replace(self, binary: Path, node: int) -> None:
        _run(binary, "enrol", self.folder, "--replace", str(node))
        self.configure(node)

    def naps(self, node: int) -> Path:
        return self.folder.resolve() / f"naps-{node}"

    def modem_address(self, node: int) -> tuple[str, int]:
        host, port = self._address(node).split(":")
        return host, int(port) + 1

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

    def _radio(self, node: int) -> str:
        if not (modem := MODEMS.get(self.kit.radio)):
            peers = [self._address(peer) for peer in neighbours(node)]
            return f'rate_bps = 4000000\nmtu = 1200\nbind = "{self._address(node)}"\npeers = {peers}'
        host, port = self.modem_address(node)
        keys = "".join(f"{key} = {value}\n" for key, value in asdict(modem).items() if value)
        return f'{keys}mtu = 240\nkiss = "tcp://{host}:{port}"'

    def _extras(self, node: int) -> str:
        if node in SENSORS and self.kit.sleeps:
            command = [str(Path(__file__).with_name("suspend")), "{seconds}", str(self.naps(node))]
            return f'[power]\nwake_every = "{WAKE_EVERY_S}s"\nsleep_command = {command}'
        return "[post]" if node in POSTS and self.kit.is_varied else ""

    def configure(self, node: int, is_upgraded: bool = True) -> None:
        _write_secret(self.home(node) / "token", self._token())
        (self.home(node) / "clock").write_text("0")
        (self.home(node) / "node.toml").write_text(f"""\
storage_bytes = {cap_bytes(node)}

[radios.field]
{self._radio(node)}

[api.tcp]
listen = "{self._address(node)}"
token_file = "token"

[faults]
clock_offset_file = "clock"

{self._extras(node) if is_upgraded else ""}
""")


def _write_secret(path: Path, text: str) -> None:
    path.touch(mode=0o600)
    path.write_text(text)


def _run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
