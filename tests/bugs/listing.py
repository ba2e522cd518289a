"""Where the binary is, and what the lists of open bugs say."""

import os
from pathlib import Path

ROOT = Path(__file__).parents[2]
BINARY = os.environ.get("EMBERMESH_BINARY", str(ROOT / "target/debug/embermesh"))


def listed(name: str) -> list[str]:
    lines = (Path(__file__).parent / name).read_text().splitlines()
    return [entry for line in lines if (entry := line.partition("#")[0].strip())]
