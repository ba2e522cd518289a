"""Bodies of the kinds that the field sends, which pack well, badly or not at all."""

import json
import random

MARK = b"\xe7\x9b"
SAMPLE_BYTES = 12
WORDS = ("raise", "sample", "rate", "photograph", "sector", "ridge", "smoke", "north", "wind", "fumée", "火", "\n")


def noise(chance: random.Random, size: int) -> bytes:
    """Packing cannot hide noise, so only encryption keeps its sample off a relay's disk."""
    return MARK + chance.randbytes(size)[len(MARK) :]


def sample(body: bytes) -> str | None:
    """What to look for on the disks."""
    return body[:SAMPLE_BYTES].hex() if body.startswith(MARK) else None


class Bodies:
    """One stream's bodies. Readings drift, and now and then change their layout."""

    def __init__(self, chance: random.Random) -> None:
        self._chance = chance
        self._values = {name: chance.uniform(-5, 90) for name in ("temp_c", "humidity", "wind", "smoke", "battery")}
        self._count = 0
        self._layout = 0

    def make(self, kind: str, size: int) -> bytes:
        chance = self._chance
        self._count += 1
        if kind == "alert" or chance.random() < 0.2:
            return noise(chance, size)
        if kind == "reading":
            return self._reading()
        body = f"{chance.getrandbits(64):x} ".encode()
        while len(body) < size:
            prose = " ".join(chance.choices(WORDS, k=300)).encode()
            body += chance.choice([prose, prose, bytes(chance.randrange(5000)), chance.randbytes(3000)])
        return body[:size]

    def _reading(self) -> bytes:
        chance = self._chance
        if chance.random() < 0.02:
            self._layout = chance.randrange(3)
        self._values = {name: value + chance.gauss(0, 0.3) for name, value in self._values.items()}
        fields: dict[str, object] = {"seq": self._count} | {name: round(it, 2) for name, it in self._values.items()}
        if chance.random() < 0.05:
            fields["smoke"] = chance.choice([None, -0.0, 1e300, 10**30, "007", "1.50", "é"])
        row = ",".join(map(str, fields.values())) + "\r\n"
        return (json.dumps(fields), json.dumps(fields, indent=1, sort_keys=True), row)[self._layout].encode()
