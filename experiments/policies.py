"""Plays one scenario under every routing policy, and makes a table and a plot of wait against bytes on air.

A run whose summary is already in --out is not repeated; delete its folder to play it again.
"""

import argparse
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from statistics import mean

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

POLICIES = [
    "epidemic",
    "prophet",
    "spray",
    "spray-plus",
    "ember-lean",
    "ember-wide",
    "ember",
]
KINDS = ["reading", "task"]


@dataclass(frozen=True)
class Run:
    policy: str
    notices: bool
    seed: int

    def folder(self, out: Path) -> Path:
        return out / f"{self.policy}-{'with' if self.notices else 'without'}-notices-{self.seed}"


@dataclass(frozen=True)
class Figures:
    megabytes: float
    over_floor_s: dict[str, float]
    over_floor_p99_s: dict[str, float]
    missed: int
    broken: list[str]


def play(run: Run, binary: Path, out: Path) -> Figures:
    summary_path = run.folder(out) / "summary.json"
    if not summary_path.exists():
        command: list[str | Path] = [
            binary,
            "sim",
            out / f"workload-{run.seed}",
            "--out",
            run.folder(out),
        ]
        command += [
            "--jobs",
            "1",
            "--policy",
            run.policy,
            *([] if run.notices else ["--no-notices"]),
        ]
        # A broken promise fails the command too, and is a result like any other.
        played = subprocess.run(command, capture_output=True, text=True, check=False)
        if not summary_path.exists():
            raise SystemExit(f"{run} failed:\n{played.stderr}")
    summary = json.loads(summary_path.read_text(encoding="utf-8"))
    kinds = summary["kinds"]
    return Figures(
        megabytes=summary["air"]["bytes"] / 1e6,
        over_floor_s={kind: kinds[kind]["over_floor_s"]["mean"] for kind in KINDS},
        over_floor_p99_s={kind: kinds[kind]["over_floor_s"]["p99"] for kind in KINDS},
        missed=sum(waits["missed"] for waits in kinds.values()),
        broken=[verdict["promise"] for verdict in summary["verdicts"] if not verdict["kept"]],
    )


def by_setting(results: dict[Run, Figures]) -> dict[tuple[str, bool], list[Figures]]:
    groups: dict[tuple[str, bool], list[Figures]] = {}
    for run, figures in results.items():
        groups.setdefault((run.policy, run.notices), []).append(figures)
    return groups


def table(results: dict[Run, Figures]) -> str:
    """Means over the seeds, but the worst seed's 99th percentile."""
    waits = [f"{kind}s, {figure}" for kind in KINDS for figure in ("mean", "p99")]
    header = ["policy", "notices", "MB on air", *waits, "missed", "promises broken"]
    rows = [header, ["---"] * len(header)]
    for (policy, notices), seeds in by_setting(results).items():
        row = [
            policy,
            "on" if notices else "off",
            f"{mean(one.megabytes for one in seeds):,.0f}",
        ]
        for kind in KINDS:
            row.append(f"{mean(one.over_floor_s[kind] for one in seeds):.1f} s")
            row.append(f"{max(one.over_floor_p99_s[kind] for one in seeds):,.0f} s")
        broken = sorted({promise for one in seeds for promise in one.broken})
        rows.append([*row, f"{sum(one.missed for one in seeds):,}", ", ".join(broken) or "none"])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def plot(results: dict[Run, Figures], path: Path) -> None:
    figure = Figure(figsize=(9, 4.2), layout="constrained")
    for axes, kind in zip(figure.subplots(1, len(KINDS)), KINDS, strict=True):
        for (policy, notices), seeds in by_setting(results).items():
            colour = f"C{POLICIES.index(policy)}"
            megabytes, waits = (
                [one.megabytes for one in seeds],
                [one.over_floor_s[kind] for one in seeds],
            )
            style = {"edgecolors": colour, "facecolors": colour if notices else "none"}
            axes.scatter(megabytes, waits, s=12, alpha=0.45, **style)
            label = policy if notices and kind == KINDS[0] else None
            axes.scatter(mean(megabytes), mean(waits), s=90, label=label, **style)
        axes.set(title=f"{kind.capitalize()}s", xscale="log", yscale="log")
        axes.set(xlabel="MB on air, all traffic", ylabel="mean wait over the floor (s)")
        for axis in (axes.xaxis, axes.yaxis):
            axis.set_major_locator(LogLocator(subs=(1, 2, 5)))
            axis.set_major_formatter("{x:g}")
            axis.set_minor_formatter(NullFormatter())
        axes.grid(alpha=0.25)
    key = "Hollow: delivery notices off. Small: one seed. Large: their mean."
    figure.legend(loc="outside lower center", ncols=len(POLICIES), title=key, frameon=False)
    figure.savefig(path, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="a scenario file with readings and tasks")
    parser.add_argument(
        "--out",
        type=Path,
        required=True,
        help="the folder for the runs and policies.png",
    )
    parser.add_argument("--binary", type=Path, default=Path("target/release/embermesh"))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="how many runs to play at once")
    args = parser.parse_args()
    if not args.binary.is_file():
        parser.error(f"there is no {args.binary}; run `cargo build --release`, or give --binary")

    for seed in args.seeds:
        command = [
            args.binary,
            "compile",
            args.scenario,
            "--seed",
            str(seed),
            "--out",
            args.out / f"workload-{seed}",
        ]
        if subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode:
            raise SystemExit(1)
    runs = [Run(*choice) for choice in product(POLICIES, (False, True), args.seeds)]
    with ThreadPoolExecutor(args.jobs) as pool:
        results = dict(
            zip(
                runs,
                pool.map(lambda run: play(run, args.binary, args.out), runs),
                strict=True,
            )
        )
    plot(results, args.out / "policies.png")
    print(table(results))


if __name__ == "__main__":
    main()
