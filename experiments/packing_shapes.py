"""Writes flows of many shapes for `cargo run -p embermesh-pack --example measure`.

    packing_shapes.py TABLE.csv PROSE.txt OUT --seed N

TABLE.csv is any record of an instrument, with a header and a number in each cell. It needs numpy, pandas, cbor2 and msgpack.
"""

import argparse
import json
import struct
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import reduce
from pathlib import Path
from typing import Any

import cbor2
import msgpack
import numpy as np
import pandas as pd

FLOWS, BODIES = 40, 240


@dataclass
class Moment:
    """What one station knows as it makes a body."""

    rng: np.random.Generator
    station: int
    index: int
    seq: int
    unix_s: int
    exact: dict[str, float]
    prose: bytes

    def values(self, decimals: int = 1) -> dict[str, float]:
        return {name: round(value, decimals) for name, value in self.exact.items()}

    def stamp(self) -> str:
        return datetime.fromtimestamp(self.unix_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")

    def flat(self) -> dict[str, Any]:
        return {
            "station": f"em-{self.station:04}",
            "time": self.stamp(),
            "seq": self.seq,
            **self.values(),
        }

    def word(self, *words: str) -> str:
        return words[min(self.rng.geometric(0.6), len(words)) - 1]

    def text(self, length: int) -> bytes:
        start = self.rng.integers(len(self.prose) - length)
        return self.prose[start : start + length]


def compact(value: object) -> bytes:
    return json.dumps(value, separators=(",", ":")).encode()


def nested(m: Moment) -> bytes:
    place = {
        "lat": round(37.7 + m.station / 1e3 + m.rng.normal(0, 2e-5), 6),
        "lon": round(m.rng.normal(-105.92, 2e-5), 6),
    }
    device = {
        "id": m.station,
        "state": m.word("ok", "charging", "low"),
        "door_open": bool(m.rng.random() < 0.1),
    }
    sensors = [{"name": name, "value": value} for name, value in m.values(2).items()]
    at_ms = m.unix_s * 1000 + int(m.rng.integers(200))
    return json.dumps({"ts": at_ms, "device": device, "gps": place, "sensors": sensors}).encode()


def optional(m: Moment) -> bytes:
    return compact(
        {name: value if m.rng.random() > 0.03 else None for name, value in m.flat().items() if m.rng.random() > 0.15}
    )


def changing(m: Moment) -> bytes:
    return [compact(m.flat()), nested(m), csv_row(m)][m.index * 3 // BODIES]


def mixed(m: Moment) -> bytes:
    health = {
        "type": "health",
        "uptime_s": m.index * 30,
        "battery_mv": int(m.rng.normal(3900, 5)),
        "fw": "2.4.1",
    }
    event = {
        "event": m.word("gust", "tilt", "door"),
        "at": m.stamp(),
        "level": int(m.rng.integers(5)),
    }
    return compact({"reading": m.flat(), "health": health, "event": event}[m.word("reading", "health", "event")])


def csv_row(m: Moment) -> bytes:
    return ",".join([str(m.station), m.stamp(), *(f"{value:.2f}" for value in m.exact.values())]).encode() + b"\n"


def nmea(m: Moment) -> bytes:
    line = ",".join(
        [
            "WIXDR",
            *(f"{value:06.1f},{name[0].upper()}" for name, value in m.exact.items()),
        ]
    ).encode()
    return b"$%s*%02X\r\n" % (line, reduce(int.__xor__, line))


def integers(m: Moment, order: str) -> bytes:
    tenths = [round(value * 10) % 65536 for value in m.exact.values()]
    return struct.pack(f"{order}BHIH{len(tenths)}H", 3, m.station, m.unix_s, m.seq % 65536, *tenths)


def task(m: Moment) -> bytes:
    arguments = {
        "set_rate": {"every_s": int(m.rng.choice([5, 10, 30, 60]))},
        "photo": {
            "camera": m.word("north", "south"),
            "zoom": int(m.rng.integers(1, 9)),
        },
        "reboot": {},
    }
    command = m.word(*arguments)
    return compact(
        {
            "cmd": command,
            "args": arguments[command],
            "by": m.word("ops", "crew-7", "planner"),
        }
    )


SHAPES: dict[str, Callable[[Moment], bytes]] = {
    "flat-json": lambda m: compact(m.flat()),
    "nested-json": nested,
    "json-unrounded": lambda m: compact({**m.flat(), **m.exact}),
    "json-with-uuid": lambda m: compact({"id": str(uuid.UUID(bytes=m.rng.bytes(16), version=4)), **m.flat()}),
    "json-optional-fields": optional,
    "layout-changes": changing,
    "layouts-mixed": mixed,
    "csv": csv_row,
    "nmea": nmea,
    "cbor": lambda m: cbor2.dumps(m.flat()),
    "cbor-shortest": lambda m: cbor2.dumps(m.flat(), canonical=True),
    "cbor-integers": lambda m: cbor2.dumps(dict(enumerate([m.unix_s, *(round(v * 10) for v in m.exact.values())]))),
    "msgpack": lambda m: msgpack.packb(m.flat(), use_single_float=True),
    "struct-little-endian": lambda m: integers(m, "<"),
    "struct-big-endian": lambda m: integers(m, ">"),
    "struct-floats": lambda m: struct.pack(f"<HI{len(m.exact)}f", m.station, m.unix_s, *m.exact.values()),
    "random": lambda m: m.rng.bytes(300),
    "prose": lambda m: m.text(int(m.rng.integers(60, 400))),
    "tasks": task,
}


def moments(
    rng: np.random.Generator,
    table: pd.DataFrame,
    prose: bytes,
    station: int,
    count: int,
) -> list[Moment]:
    """Each station starts at its own row, with its own offsets and noise."""
    row = (rng.integers(2 * len(table)) + np.arange(count)) % (2 * len(table))
    rows = table.to_numpy()[np.minimum(row, 2 * len(table) - 1 - row)]
    rows = rows + rng.uniform(0, 5, table.shape[1]) + rng.normal(0, 0.1, rows.shape)
    seq, unix_s = int(rng.integers(100_000)), 1_818_000_000 + int(rng.integers(86_400))
    return [
        Moment(
            rng,
            station,
            n,
            seq + n,
            unix_s + 30 * n,
            dict(zip(table.columns, values, strict=True)),
            prose,
        )
        for n, values in enumerate(rows.tolist())
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("table", "prose", "out"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    rng, table, prose = (
        np.random.default_rng(args.seed),
        pd.read_csv(args.table, comment="#"),
        args.prose.read_bytes(),
    )
    for station in range(FLOWS):
        flows = {name: list(map(shape, moments(rng, table, prose, station, BODIES))) for name, shape in SHAPES.items()}
        day = moments(rng, table, prose, station, 1000)
        flows |= {
            "file-csv": [b"".join(map(csv_row, day))],
            "file-prose": [day[0].text(100_000)],
            "file-random": [rng.bytes(100_000)],
        }
        for name, bodies in flows.items():
            (args.out / name).mkdir(parents=True, exist_ok=True)
            (args.out / name / f"{station:03}").write_bytes(
                b"".join(struct.pack("<I", len(body)) + body for body in bodies)
            )


if __name__ == "__main__":
    main()
