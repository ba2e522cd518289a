"""How often the fault search breaks a promise."""

import re
from collections import Counter

from .playing import Player, side_by_side

# Each kind's first seed and how many to play. docs/internals/simulator.md describes the kinds.
KINDS = {
    "IP radios": (0, 2000),
    "full stores": (850_000_000, 500),
    "damaged stores": (3_000_000_000, 500),
    "groups and their files": (7_500_000_000, 300),
    "any post": (8_000_000_000, 300),
    "sensors that sleep": (10_000_000_000, 300),
    "changes of keys": (11_000_000_000, 300),
    "modems": (5_000_000_000, 500),
    "second copies, on IP radios": (12_000_000_000, 300),
    "second copies, on modems": (12_100_000_000, 300),
    "leaves": (20_000_000_000, 300),
}
SEEDS_A_CALL = 50


def failures(player: Player, first: int) -> tuple[int, Counter[str]]:
    """How many seeds fail, and how many show each symptom."""
    said = player.call("sim", "--explore", "--jobs=1", f"--first-seed={first}", f"--seeds={SEEDS_A_CALL}")
    failed = re.search(r"^(\d+) of \d+ seeds failed", said.stdout, re.MULTILINE)
    if not failed:
        raise RuntimeError(said.stderr)
    symptoms = re.findall(r"^(.*): (\d+) seeds, such as", said.stdout, re.MULTILINE)
    return int(failed[1]), Counter({symptom: int(count) for symptom, count in symptoms})


def row(player: Player, kind: str) -> str:
    start, count = KINDS[kind]
    first = start + player.seeds[0]
    found = side_by_side(lambda seed: failures(player, seed), range(first, first + count, SEEDS_A_CALL))
    failed, symptoms = sum(it for it, _ in found), sum((it for _, it in found), Counter[str]())
    how = "; ".join(f"{symptom}: {seeds}" for symptom, seeds in symptoms.most_common())
    return f"| {kind} | {count:,} | {f'**{failed}**' if failed else 0} | {how} |"


def search(player: Player) -> str:
    head = "| cases | seeds | that fail | how |\n" + "| --- " * 4 + "|"
    return "\n".join([head, *side_by_side(lambda kind: row(player, kind), KINDS)])
