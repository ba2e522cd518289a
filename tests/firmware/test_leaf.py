"""A leaf's firmware among real nodes, through a serial modem. `.ci/bare-metal test` builds it and runs this.

Each wait is for something that must happen, so a slow machine only makes it take longer.
"""

import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from rig import Rig, eventually

from embermesh import Message, Node, Outgoing, Refused

sys.path.append(str(Path(__file__).parents[1] / "daemon"))
from modems import Mock, SerialMock

POST, RELAY, LEAF = 1, 2, 3
MESSAGES_A_START = 12
STORE_BYTES = 28 << 10  # So small that its pages are used again.
RECEIPTS_WAIT_S = 130  # A post holds them back for so long, unless a third of the leaf's room is in use.
MODEM = "rate_bps = 50000\nmtu = 240\noverhead_us = 2000\njitter_ms = 50\n"


class Board:
    """To kill its process is to cut its power, since its flash is a file."""

    def __init__(self, rig: Rig, kind: str, modem: SerialMock, store_bytes: int = STORE_BYTES) -> None:
        self.rig, self.home, self.modem = rig, rig.home(LEAF), modem
        self.errors = {"failed", "refused"}
        (self.home / "store.bin").write_bytes((self.home / "store.bin").read_bytes().ljust(store_bytes, b"\xff"))
        self.command = [os.environ["LEAF_IN_C"], str(modem.address)]
        if kind == "qemu":
            self.command = [
                *["qemu-system-arm", "-M", "mps2-an386", "-display", "none", "-monitor", "none", "-semihosting"],
                *["-chardev", f"serial,id=modem,path={modem.address}", "-serial", "chardev:modem"],
                *["-device", "loader,file=credentials.bin,addr=0x100000", "-kernel", os.environ["LEAF_ON_QEMU"]],
            ]

    def switch_on(self) -> None:
        eventually(self.modem.address.exists)
        environment = os.environ | {"LD_LIBRARY_PATH": os.environ.get("QEMU_LIBRARIES", "")}
        with (self.home / "console").open("a") as console:
            options = {"cwd": self.home, "env": environment, "stdin": subprocess.DEVNULL, "stdout": console}
            self.process = self.rig.spawn(self.command, **options)

    def switch_off(self) -> None:
        assert self.process.poll() is None
        self.process.kill()
        self.process.wait()

    def said(self, word: str) -> list[list[str]]:
        """What followed that word in each line, from all its starts."""
        lines = [line.split(" ", 2) for line in (self.home / "console").read_text().split("\n")[:-1]]
        assert not [line for line in lines if line[0] in self.errors]
        return [line[1:] for line in lines if line[0] == word]

    def has_receipts_for_all(self) -> bool:
        spans = [(first.rpartition("-"), int(count)) for first, count in self.said("delivered")]
        receipts = {f"{flow}-{int(seq) + later}" for (flow, _, seq), count in spans for later in range(count)}
        return receipts >= {message for message, _ in self.said("accepted")}


@pytest.fixture
def channel() -> Iterator[list[Mock]]:
    modems: list[Mock] = []
    yield modems
    for modem in modems:
        modem.unplug()


class Reader:
    """The post's application. A message has its receipt only once this has read past it."""

    def __init__(self, post: Node) -> None:
        self.post = post
        self.position: str | None = None
        self.came: list[tuple[str, str]] = []

    def read(self) -> None:
        page = self.post.read_inbox(self.position)
        self.position = page.next
        self.came += [(it.id, it.body.decode()) for it in page.items if isinstance(it, Message) and it.body]


def outcomes(post: Node) -> dict[str, str]:
    return {report.id: report.outcome for report in post.read_reports(None).items}


@pytest.mark.parametrize("kind", ["qemu", "c"])
def test_a_leaf_loses_and_repeats_nothing_through_its_own_resets_and_its_parents(
    rig: Rig, channel: list[Mock], kind: str
) -> None:
    rig.enrol(f"{POST},post,,\n{RELAY},sensor,,\n{LEAF},leaf,38.5,-122.7\n")
    board, modem = Board(rig, kind, SerialMock(channel, rig.folder)), SerialMock(channel, rig.folder)
    post = rig.start(POST)
    rig.start(RELAY, f"[radios.lora]\nkiss = '{modem.address}'\n{MODEM}")
    with pytest.raises(Refused, match="leaf"):
        post.send(Outgoing(LEAF, b"a reading"))

    tasks: dict[str, str] = {}
    dice = random.Random(1)
    for start in range(5):
        ran, accepted = len(board.said("task")) if start else 0, len(board.said("accepted")) if start else 0
        board.switch_on()
        for body in f"open {start}", f"close {start}".ljust(512, "."), *[f"turn {start}"] * start:
            tasks[post.send(Outgoing(LEAF, body.encode(), "task", receipt=True))] = body
        if start % 2:
            eventually(lambda ran=ran: len(board.said("task")) > ran)
        else:
            eventually(lambda accepted=accepted: len(board.said("accepted")) > accepted + 3)
        time.sleep(dice.random() / 10)
        board.switch_off()
        if start == 1:
            rig.kill(RELAY)
        elif start == 2:
            rig.restart(RELAY)
    accepted = len(board.said("accepted"))
    board.switch_on()
    eventually(lambda: len(board.said("accepted")) == accepted + MESSAGES_A_START)
    reader = Reader(post)

    def has_read_all() -> bool:
        reader.read()
        return dict(reader.came).keys() >= {message for message, _ in board.said("accepted")}

    def has_settled() -> bool:
        reader.read()
        return board.has_receipts_for_all()

    eventually(has_read_all)
    eventually(has_settled, RECEIPTS_WAIT_S)
    eventually(lambda: outcomes(post).keys() == tasks.keys())

    assert len(dict(reader.came)) == len(reader.came)
    assert set(reader.came) >= {(message, body) for message, body in board.said("accepted")}
    ran_in_turn = [(task, body) for task, body in board.said("task")]
    assert ran_in_turn == [task for task in tasks.items() if task in ran_in_turn]
    interrupted = {line[0] for line in board.said("interrupted")}
    for task, outcome in outcomes(post).items():
        has_run = outcome in ("delivered", "finished") and (task, tasks[task]) in ran_in_turn
        assert has_run or outcome == "in_doubt" and task in interrupted, (task, outcome)
    eventually(lambda: any(report.result for report in post.read_reports(None).items))

    if kind == "qemu":
        peaks = [[int(first), *map(int, rest.split())] for first, rest in board.said("memory")]
        statics, heap, stack = map(max, zip(*peaks, strict=True))
        print(f"RAM: {statics + heap + stack} bytes, of which {heap} are heap and {stack} stack")
        # The firmware has room for twelve posts, which would hide what it takes for one.
        assert heap <= 40 << 10 and statics + stack <= 24 << 10


def test_the_firmware_drains_a_full_store(rig: Rig, channel: list[Mock]) -> None:
    rig.enrol(f"{POST},post,,\n{LEAF},leaf,38.5,-122.7\n")
    board, modem = Board(rig, "qemu", SerialMock(channel, rig.folder), 40 << 10), SerialMock(channel, rig.folder)
    board.errors.remove("refused")
    tried = 0
    while not (tried and board.said("refused")):
        board.switch_on()
        tried += MESSAGES_A_START
        eventually(lambda tried=tried: len(board.said("accepted") + board.said("refused")) == tried)
        board.switch_off()
    board.switch_on()
    eventually(lambda: len(board.said("accepted") + board.said("refused")) == tried + MESSAGES_A_START)
    reader = Reader(rig.start(POST, f"[radios.lora]\nkiss = '{modem.address}'\n{MODEM}"))

    def has_read(count: int) -> bool:
        reader.read()
        return len(reader.came) >= count

    # Each wait is for one more, so that a slow machine has its patience for each.
    for count in range(len(board.said("accepted"))):
        eventually(lambda count=count: len(reader.came) > count or has_read(count + 1))
    eventually(lambda: has_read(0) and board.has_receipts_for_all())
    assert sorted(reader.came) == sorted((message, body) for message, body in board.said("accepted"))
