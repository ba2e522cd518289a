"""Real dtn7 nodes exchange bundles through the mesh, across a partition, while tshark checks the wire.

    dtn7 ipn:100 == gateway 1 ~ relay 2 ~ gateway 3 == dtn7 ipn:200
      `== dtn7 ipn:300             `~~~~~ gateway 4 == gateway 3, with custody and BPSec

`==` is TCPCL and `~` is a radio. Everything is on loopback.

Usage: python3 .ci/interop.py PATH_TO_EMBERMESH [--keep FOLDER]
It needs tshark and the right to capture, and builds dtn7 from crates.io if the target folder has none.
"""

import argparse
import base64
import http.client
import itertools
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

DTN7_VERSION = "0.21.0"
DEADLINE_S = 90
PARTITION_S = 5
LOAD_ROUNDS = 16
MESSAGES_PER_ROUND = 500
RADIO_NEIGHBOURS = {1: [2], 2: [1, 3, 4], 3: [2], 4: [2]}
DTN7_GATEWAYS = {100: 1, 200: 3}
DTN7_PEERS = {100: [1, 300], 200: [3], 300: []}
GATEWAYS = [1, 3, 4]


def run(*command: object, stdin: bytes = b"") -> bytes:
    done = subprocess.run([str(word) for word in command], input=stdin, capture_output=True, check=False)
    if done.returncode != 0:
        raise SystemExit(f"{command} failed:\n{done.stderr.decode()}")
    return done.stdout


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    start = time.monotonic()
    while not holds():
        if time.monotonic() - start > DEADLINE_S:
            raise SystemExit(f"FAILED: {what}")
        time.sleep(0.2)
    print(f"ok after {time.monotonic() - start:4.1f} s: {what}", flush=True)


def require(what: str, holds: bool, evidence: object = "") -> None:
    if not holds:
        raise SystemExit(f"FAILED: {what}\n{evidence}")
    print(f"ok: {what}", flush=True)


def install_dtn7() -> Path:
    root = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve() / f"dtn7-{DTN7_VERSION}"
    if not (root / "bin/dtnd").exists():
        print(f"building dtn7 {DTN7_VERSION}", flush=True)
        quickly = [
            "--debug",
            "--config",
            "profile.dev.debug=false",
            "--bin=dtnd",
            "--bin=dtnsend",
            "--bin=dtnrecv",
        ]
        run(
            "cargo",
            "install",
            "--locked",
            f"dtn7@{DTN7_VERSION}",
            "--root",
            root,
            *quickly,
        )
    return root / "bin"


def free_ports(kind: socket.SocketKind, names: list[int]) -> dict[int, int]:
    with ExitStack() as sockets:
        held = {name: sockets.enter_context(socket.socket(socket.AF_INET, kind)) for name in names}
        for one in held.values():
            one.bind(("127.0.0.1", 0))
        return {name: one.getsockname()[1] for name, one in held.items()}


class Bench:
    """The processes of one run, and what their applications have received."""

    def __init__(self, embermesh: Path, dtn7: Path, folder: Path) -> None:
        self.embermesh, self.dtn7, self.folder = embermesh, dtn7, folder
        self.radio_ports = free_ports(socket.SOCK_DGRAM, [*RADIO_NEIGHBOURS])
        ports = free_ports(
            socket.SOCK_STREAM,
            [*GATEWAYS, *DTN7_PEERS, *(-node for node in DTN7_PEERS)],
        )
        self.tcpcl_ports = {node: port for node, port in ports.items() if node > 0}
        self.web_ports = {-node: port for node, port in ports.items() if node < 0}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.received: dict[int, list[bytes]] = {node: [] for node in DTN7_PEERS}

    def start(self, name: str, *command: object) -> None:
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen([str(word) for word in command], stdout=log, stderr=log)

    def stop(self, name: str, *, crash: bool = False) -> None:
        process = self.processes.pop(name)
        if crash:
            process.kill()
        else:
            process.terminate()
        process.wait()

    def close(self) -> None:
        for name in [*self.processes]:
            self.stop(name, crash=name != "capture")

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def home(self, node: int) -> Path:
        return self.folder / f"fleet/nodes/{node}"

    def enrol(self) -> None:
        run(self.embermesh, "init", self.folder / "fleet")
        for node in RADIO_NEIGHBOURS:
            role = "post" if node in GATEWAYS else "truck"
            run(
                self.embermesh,
                "enrol",
                self.folder / "fleet",
                "--node",
                node,
                "--role",
                role,
            )
        for node, neighbours in RADIO_NEIGHBOURS.items():
            peers = [f"127.0.0.1:{self.radio_ports[other]}" for other in neighbours]
            radio = f'rate_bps = 10000000\nmtu = 1400\nbind = "127.0.0.1:{self.radio_ports[node]}"\npeers = {peers}'
            (self.home(node) / "node.toml").write_text(f"[radios.only]\n{radio}\n")

    def configure_gateways(self) -> None:
        for name, kind in {
            "sign": {"alg": "HS384"},
            "seal": {"enc": "A256GCM"},
        }.items():
            key = {
                "kty": "oct",
                "k": base64.urlsafe_b64encode(os.urandom(32)).decode().rstrip("="),
                **kind,
            }
            (self.folder / f"{name}.jwk").touch(mode=0o600)
            (self.folder / f"{name}.jwk").write_text(json.dumps(key))
        secure = f"custody = true\ncustody_retry_s = 2\nintegrity_key = '{self.folder}/sign.jwk'\n"
        secure += f"confidentiality_key = '{self.folder}/seal.jwk'\n"

        def peer(node: int, more: str = "") -> str:
            address = f"connect = '127.0.0.1:{self.tcpcl_ports[node]}'\naccept_from = ['127.0.0.1']"
            return f"[[peers]]\nid = 'ipn:{node}.0'\n{address}\nplaintext = true\n{more}"

        own_parts = {
            1: "mesh = ['ipn:2']\nexport.to = 'ipn:100.1'\nexport.alert = 'ipn:300.1'\n"
            + "gateways = [{node = 3, reaches = ['ipn:200']}]\n"
            + peer(100, "reaches = ['ipn:300']\n"),
            3: "export.to = 'ipn:2.3'\ngateways = [{node = 1, reaches = ['ipn:100']}]\n"
            + peer(200)
            + peer(4, secure + "reaches = ['ipn:2']\n"),
            4: "mesh = ['ipn:2']\nexport.to = 'ipn:3.1'\n" + peer(3, secure),
        }
        for node, own_part in own_parts.items():
            common = f"socket = 'api.sock'\nspool = 'spool'\nlisten = '127.0.0.1:{self.tcpcl_ports[node]}'\n"
            (self.home(node) / "gateway.toml").write_text(common + "status_reports = true\n" + own_part)

    def start_node(self, node: int) -> None:
        self.start(
            f"node-{node}",
            self.embermesh,
            "node",
            "--settings",
            self.home(node) / "node.toml",
        )

    def start_gateway(self, node: int) -> None:
        self.start(
            f"gateway-{node}",
            self.embermesh,
            "gateway",
            "--settings",
            self.home(node) / "gateway.toml",
        )

    def start_dtn7(self, node: int) -> None:
        loopback_only = ["-6", "--disable_nd", "-i", "0", "-w", self.web_ports[node]]
        links = ["-C", f"tcp:port={self.tcpcl_ports[node]}:bind=127.0.0.1"]
        for peer in DTN7_PEERS[node]:
            links += ["-s", f"tcp://127.0.0.1:{self.tcpcl_ports[peer]}/{peer}"]
        storage = ["-W", self.folder, "-D", "mem", "-j", "1s", "-r", "epidemic"]
        self.start(
            f"dtn7-{node}",
            self.dtn7 / "dtnd",
            "-n",
            node,
            "-e",
            1,
            *loopback_only,
            *links,
            *storage,
        )

    def await_session(self, gateway: int, peer: int) -> None:
        name = f"gateway-{gateway}"
        wait_until(
            f"{name} has a session with ipn:{peer}",
            lambda: f"peer=ipn:{peer}.0" in self.log(name),
        )

    def start_capture(self) -> None:
        our_ports = " or ".join(f"tcp port {port}" for port in self.tcpcl_ports.values())
        self.start(
            "capture",
            "tshark",
            "-i",
            "lo",
            "-B",
            64,
            "-f",
            our_ports,
            "-w",
            self.folder / "wire.pcapng",
        )
        wait_until("tshark is capturing", lambda: "Capture started" in self.log("capture"))

    def frames(self, display_filter: str, *options: str) -> list[str]:
        # One pass: with -2, tshark 4.0 skips the bundles of a frame that holds several.
        as_tcpcl = [f"-dtcp.port=={port},tcpcl" for port in self.tcpcl_ports.values()]
        found = run(
            "tshark",
            "-r",
            self.folder / "wire.pcapng",
            *as_tcpcl,
            "-Y",
            display_filter,
            *options,
        )
        return found.decode().splitlines()

    def dtn7_send(self, node: int, to: str, payload: bytes) -> None:
        run(
            self.dtn7 / "dtnsend",
            "-6",
            "-p",
            self.web_ports[node],
            "-r",
            to,
            stdin=payload,
        )

    def dtn7_inbox(self, node: int) -> list[bytes]:
        command = [
            str(self.dtn7 / "dtnrecv"),
            "-6",
            "-p",
            str(self.web_ports[node]),
            "-e",
            f"ipn:{node}.1",
        ]
        while (taken := subprocess.run(command, capture_output=True, check=False)).returncode == 0 and taken.stdout:
            self.received[node].append(taken.stdout)
        return sorted(self.received[node])

    def on_relay(self, *command: object) -> bytes:
        return run(self.embermesh, *command, "--socket", self.home(2) / "api.sock")

    def relay_submits(self, to: int, texts: list[str]) -> None:
        envelope = {"to": to, "class": "reading", "lifetime_s": 3600}
        batch = {"messages": [{**envelope, "text": text} for text in texts]}
        with closing(http.client.HTTPConnection("localhost")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.connect(str(self.home(2) / "api.sock"))
            headers = {"Content-Type": "application/json"}
            connection.request("POST", "/v1/batches", json.dumps(batch), headers)
            results = json.load(connection.getresponse())["results"]
        if not all("id" in result for result in results):
            raise SystemExit(f"FAILED: the relay refused messages: {results[-1]}")

    def relay_inbox(self) -> list[str]:
        lines = self.on_relay("recv", "--json").splitlines()
        return [base64.b64decode(json.loads(line)["base64"]).decode() for line in lines]

    def relay_receives(self) -> bytes:
        entry = self.on_relay("recv", "--json", "--count", 1, "--wait", f"{DEADLINE_S}s")
        return base64.b64decode(json.loads(entry)["base64"]) if entry else b""


def cross_the_partition(bench: Bench) -> None:
    eastward = sorted([*(f"east {number}".encode() for number in range(20)), os.urandom(50_000)])
    for payload in eastward:
        bench.dtn7_send(100, "ipn:200.1", payload)
    bench.dtn7_send(200, "ipn:100.1", b"west")
    time.sleep(PARTITION_S)
    require(
        "nothing crosses while the relay is down",
        not bench.dtn7_inbox(100) and not bench.dtn7_inbox(200),
    )

    bench.stop("dtn7-200")
    bench.start_node(2)
    wait_until(
        "the westward bundle crosses once it is up",
        lambda: bench.dtn7_inbox(100) == [b"west"],
    )
    time.sleep(PARTITION_S)
    bench.stop("gateway-3", crash=True)
    bench.start_gateway(3)
    bench.start_dtn7(200)
    wait_until(
        "all arrive once, though their gateway was killed",
        lambda: bench.dtn7_inbox(200) == eastward,
    )

    for payload in eastward:
        bench.dtn7_send(200, "ipn:100.1", payload)
    wait_until("all come back", lambda: bench.dtn7_inbox(100) == sorted([*eastward, b"west"]))


def reach_mesh_applications(bench: Bench) -> None:
    bench.dtn7_send(100, "ipn:2.3", b"from dtn7")
    require("a bundle becomes a mesh message", bench.relay_receives() == b"from dtn7")
    bench.on_relay("send", "--to", 1, "to dtn7")
    wait_until("a mesh message becomes a bundle", lambda: b"to dtn7" in bench.dtn7_inbox(100))
    bench.on_relay("send", "--to", 3, "under custody")
    require(
        "a message passes between gateways with custody and BPSec",
        bench.relay_receives() == b"under custody",
    )


def wait_in_dtn7s_store(bench: Bench) -> None:
    """dtn7 expires what it stores by creation time alone, once a second."""
    texts = [f"stored {number}" for number in range(5)]
    for text in texts:
        bench.on_relay("send", "--to", 1, "--class", "alert", text)
    time.sleep(PARTITION_S)
    bench.start_dtn7(300)
    wait_until(
        "exports outlast an outage of dtn7's next hop",
        lambda: bench.dtn7_inbox(300) == [text.encode() for text in texts],
    )


def export_by_a_wrong_clock(bench: Bench) -> None:
    """Gateway 1 is three days behind, and an export lives for one."""
    settings = bench.home(1) / "gateway.toml"
    (bench.folder / "offset").write_text(str(-3 * 86_400))
    wrong = f"clock_offset_file = '{bench.folder}/offset'\n"
    settings.write_text(wrong + settings.read_text())
    for name in "dtn7-300", "gateway-1":
        bench.stop(name)
    bench.start_gateway(1)
    bench.on_relay("send", "--to", 1, "--class", "alert", "by a wrong clock")
    time.sleep(PARTITION_S)
    bench.start_dtn7(300)
    wait_until(
        "an export outlasts a wrong clock at its gateway",
        lambda: b"by a wrong clock" in bench.dtn7_inbox(300),
    )


def check_the_wire(bench: Bench) -> None:
    # The capture trails the traffic, and the last custody signal may still be on its way.
    time.sleep(2)
    bench.stop("capture")
    blocks = {
        "previous node": 6,
        "age": 7,
        "hop count": 10,
        "integrity": 11,
        "confidentiality": 12,
        "custody": 13,
    }
    expected = {f"{name} blocks": f"bpv7.canonical.type_code == {code}" for name, code in blocks.items()}
    expected["administrative records"] = "bpv7.primary.bundle_flags.payload_admin == 1"
    for name, display_filter in expected.items():
        require(f"tshark finds {name}", bool(bench.frames(display_filter)))
    decoded = ",".join(bench.frames("bpv7", "-Tfields", "-ebpv7.primary.version")).count("7")
    # Each that dtn7 received was on the wire twice, but for the export; and two more went to applications.
    require(
        f"tshark decodes all {decoded} bundles",
        decoded >= 2 * sum(map(len, bench.received.values())) + 1,
    )
    broken = bench.frames('_ws.malformed || _ws.expert.group == "Malformed" || bpv7.crc_status == "Bad"')
    require(
        f"no malformed field or bad CRC in {len(bench.frames('tcpcl'))} frames",
        not broken,
        "\n".join(broken),
    )


def keep_custody_through_crashes(bench: Bench) -> None:
    """Readings circle from the relay through gateways 3 and 4, which keep being killed."""
    victims = itertools.cycle([("gateway", 3), ("gateway", 4), ("node", 3), ("node", 4)])
    starters = {"gateway": bench.start_gateway, "node": bench.start_node}
    sent: list[str] = []
    for number, (kind, node) in zip(range(LOAD_ROUNDS), victims):
        texts = [f"{len(sent) + index:0300}" for index in range(MESSAGES_PER_ROUND)]
        bench.relay_submits(3, texts)
        sent += texts
        # Each kill lands at a different point of the batch's way round.
        time.sleep(0.03 * number)
        bench.stop(f"{kind}-{node}", crash=True)
        starters[kind](node)
        time.sleep(0.5)

    arrived: list[str] = []

    def all_are_back() -> bool:
        arrived.extend(bench.relay_inbox())
        return len(set(arrived)) >= len(sent)

    wait_until(f"{len(sent)} readings pass despite {LOAD_ROUNDS} kills", all_are_back)
    time.sleep(PARTITION_S)
    arrived += bench.relay_inbox()
    require("each arrived exactly once", sorted(arrived) == sent, len(arrived))


def outlive_the_nodes_disk(bench: Bench) -> None:
    """Gateway 1's node loses its disk while messages wait for it, and nobody settles its doubts."""
    bench.on_relay("send", "--to", 1, "before the loss")
    wait_until("one is exported", lambda: b"before the loss" in bench.dtn7_inbox(100))
    bench.stop("node-1", crash=True)
    shutil.rmtree(bench.home(1) / "data")
    (bench.home(1) / "data").mkdir()
    bench.relay_submits(1, [f"meanwhile {number}" for number in range(5)])
    bench.start_node(1)
    wait_until(
        "the gateway's record settles its node's doubts",
        lambda: sum(b"meanwhile" in body for body in bench.dtn7_inbox(100)) == 5,
    )
    require("none is repeated", bench.dtn7_inbox(100).count(b"before the loss") == 1)


def main() -> None:
    os.environ["EMBERMESH_VOLATILE"] = "1"  # The temporary folder may be a tmpfs.
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("embermesh", type=Path)
    parser.add_argument(
        "--keep",
        type=Path,
        help="a new folder in which to leave the logs and the capture",
    )
    arguments = parser.parse_args()
    dtn7 = install_dtn7()
    with ExitStack() as stack:
        folder = (arguments.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))).resolve()
        folder.mkdir(exist_ok=True)
        bench = stack.enter_context(closing(Bench(arguments.embermesh.resolve(), dtn7, folder)))
        try:
            bench.enrol()
            bench.configure_gateways()
            bench.start_capture()
            for node in DTN7_GATEWAYS:
                bench.start_dtn7(node)
            for node in GATEWAYS:
                bench.start_node(node)
                bench.start_gateway(node)
            for peer, gateway in DTN7_GATEWAYS.items():
                bench.await_session(gateway, peer)
            cross_the_partition(bench)
            reach_mesh_applications(bench)
            check_the_wire(bench)
            wait_in_dtn7s_store(bench)
            export_by_a_wrong_clock(bench)
            keep_custody_through_crashes(bench)
            outlive_the_nodes_disk(bench)
        except SystemExit:
            for log in sorted(folder.glob("*.log")):
                print(f"-- {log.name}", *log.read_text().splitlines()[-15:], sep="\n")
            raise


if __name__ == "__main__":
    main()
