"""Draws the README's figure from times.csv, which has the tables of docs/performance.md#time-to-the-answer.

A simulated row is a median of seeds, and a real row is one run. Run `python -m studies.answer.plot`.
"""

import csv
from pathlib import Path
from statistics import geometric_mean

from matplotlib.axes import Axes
from matplotlib.figure import Figure

HERE = Path(__file__).parent
CORES = (8, 64, 600)
SECONDS = (20, 50, 100, 200, 500, 1000)
METHODS = {  # name, colour, line
    "0.6.0": ("evoring 0.6.0", "#0b62a4", "-"),
    "0.5.0": ("evoring 0.5.0", "#d9822b", "-"),
    "central": ("central search with no delay or crash", "#555555", "--"),
}


def draw(axes: Axes, title: str, rows: list[dict[str, str]]) -> None:
    def seconds(method: str, where: str, cores: int) -> list[float]:
        wanted = (method, where, str(cores))
        return [float(row["seconds"]) for row in rows if (row["method"], row["where"], row["cores"]) == wanted]

    for method, (name, colour, line) in METHODS.items():
        means = {cores: geometric_mean(found) for cores in CORES if (found := seconds(method, "simulated", cores))}
        axes.plot([*means], [*means.values()], f"o{line}", color=colour, mfc="white", label=f"{name}, simulated")
    for method, (name, colour, _) in METHODS.items():
        if real := [(cores, each) for cores in CORES for each in seconds(method, "real", cores)]:
            axes.plot(*zip(*real, strict=True), "*", color=colour, ms=11, label=f"{name}, a run on 75 real machines")
    axes.set(title=title, xlabel="Cores", xscale="log", yscale="log", ylim=(15, 1500))
    axes.set_xticks(CORES, map(str, CORES))
    axes.set_yticks(SECONDS, map(str, SECONDS))
    axes.minorticks_off()
    axes.grid(color="#e6e6e6")
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    rows = list(csv.DictReader((HERE / "times.csv").read_text().splitlines()))
    figure = Figure(figsize=(9, 4.2), layout="constrained")
    left, right = figure.subplots(1, 2, sharey=True)
    draw(left, "An NK landscape (tuned on)", [row for row in rows if row["problem"] == "nk"])
    draw(right, "Geometric mean of 3 problems (not tuned on)", [row for row in rows if row["tuned_on"] == "no"])
    left.set_ylabel("Seconds to a target score")
    figure.legend(*left.get_legend_handles_labels(), loc="outside lower center", ncols=2, frameon=False)
    figure.savefig(HERE.parents[1] / "docs" / "time-to-the-answer.png", dpi=130)


if __name__ == "__main__":
    main()
