#!/usr/bin/env python3
"""Draws docs/figures/NAME.svg from docs/figures/NAME.csv. It needs matplotlib."""

import csv
import statistics
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.ticker import NullFormatter, StrMethodFormatter

FIGURE_DIRECTORY = Path(__file__).resolve().parent.parent / "docs" / "figures"

Row = dict[str, str]


def draw_panel(axes: Axes, rows: list[Row], x_column: str, y_column: str, colors: dict[str, str]) -> None:
    """Draws each row as a point, and a line through each system's medians."""
    runs: dict[str, dict[float, list[float]]] = defaultdict(lambda: defaultdict(list))
    for row in rows:
        runs[row["system"]][float(row[x_column])].append(float(row[y_column]))
    for system, values_by_x in runs.items():
        x_values = sorted(values_by_x)
        axes.plot(x_values, [statistics.median(values_by_x[x]) for x in x_values], color=colors[system], label=system)
        for x, values in values_by_x.items():
            axes.plot([x] * len(values), values, "o", color=colors[system], markersize=4)
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.set_xlim(left=0)
    axes.grid(alpha=0.3)


def draw_figure(name: str, x_column: str, x_label: str, y_column: str, y_label: str) -> None:
    """Draws one panel for each value of the column "panel"."""
    with open(FIGURE_DIRECTORY / f"{name}.csv", newline="") as file:
        rows = list(csv.DictReader(file))
    colors = {system: f"C{index}" for index, system in enumerate(dict.fromkeys(row["system"] for row in rows))}
    panels = list(dict.fromkeys(row["panel"] for row in rows))
    figure, grid = plt.subplots(1, len(panels), figsize=(10, 3.8), sharey=True, squeeze=False, layout="constrained")
    for axes, panel in zip(grid[0], panels):
        draw_panel(axes, [row for row in rows if row["panel"] == panel], x_column, y_column, colors)
        axes.set(title=panel, xlabel=x_label)
    grid[0][0].set_ylabel(y_label)
    grid[0][0].legend()
    figure.savefig(FIGURE_DIRECTORY / f"{name}.svg", metadata={"Date": None})


if __name__ == "__main__":
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "rootdiff"})
    draw_figure("latency-by-rate", "writes_per_second", "Offered writes per second", "latency_ms", "Milliseconds")
    draw_figure("catch-up-by-outage", "hours", "Hours offline", "seconds", "Seconds to catch up")
