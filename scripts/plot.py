#!/usr/bin/env python3
"""Draws the plots in docs/images from docs/results, with the standard library alone."""

import csv
import json
import math
from pathlib import Path

DOCS = Path(__file__).resolve().parent.parent / "docs"
WIDTH, HEIGHT = 400, 250
LEFT, RIGHT, TOP, BOTTOM = 50, 375, 55, 205
COLOURS = ["#c2410c", "#1d4ed8", "#6b7280"]
EXCESS_GOAL_MS = 250
TICKS = [10, 30, 100, 300, 1000, 3000, 10000]


def text(x, y, words, anchor="middle", colour="#111"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def rule(y, style):
    return f'<path d="M{LEFT} {y:.0f}H{RIGHT}" {style}/>'


def plot(name, title, x_title, labels, series, joined=True):
    """Each of `series` has a value, or None, for each of the evenly spaced `labels`."""
    low, high = math.log(TICKS[0]), math.log(TICKS[-1])
    xs = [LEFT + (RIGHT - LEFT) * (index + 0.5) / len(labels) for index in range(len(labels))]

    def y_of(value):
        return BOTTOM - (BOTTOM - TOP) * (math.log(value) - low) / (high - low)

    parts = [text(WIDTH / 2, 18, title), text(WIDTH / 2, HEIGHT - 8, x_title)]
    parts += [text(x, BOTTOM + 17, label) for x, label in zip(xs, labels)]
    for tick in TICKS:
        y = y_of(tick)
        parts += [rule(y, 'stroke="#e5e7eb"'), text(LEFT - 5, y + 4, f"{tick:,}", "end")]
    y = y_of(EXCESS_GOAL_MS)
    parts += [rule(y, 'stroke="#111" stroke-dasharray="3"'), text(RIGHT, y + 12, "goal", "end")]
    for index, ((legend, values), colour) in enumerate(zip(series.items(), COLOURS)):
        parts.append(text(LEFT + 160 * index, 40, f"● {legend}", "start", colour))
        points = [(round(x), round(y_of(value))) for x, value in zip(xs, values) if value]
        parts += [f'<circle cx="{x}" cy="{y}" r="4" fill="{colour}"/>' for x, y in points]
        if joined:
            path = " ".join(f"{x},{y}" for x, y in points)
            parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}"/>')
    (DOCS / "images" / f"{name}.svg").write_text(
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" '
        'font-family="sans-serif" font-size="12">\n'
        '<rect width="100%" height="100%" fill="white"/>\n' + "\n".join(parts) + "\n</svg>\n"
    )


def measurements(name):
    return [json.loads(line) for line in (DOCS / "results" / name).read_text().splitlines()]


def values_of(option, runs):
    """What each of `runs` was given for a command-line option."""
    commands = [run["command"].split() for run in runs]
    values = [words[words.index(option) + 1] for words in commands]
    return [f"{int(value):,}" if value.isdigit() else value for value in values]


def percentiles(runs, table, row, percentile):
    return [run["report"]["distributions"][table][row][percentile] for run in runs]


def plot_excess(name, option, x_title):
    runs = measurements(f"{name}.jsonl")
    series = {which: percentiles(runs, "excess_ms", "all", which) for which in ["p99", "p50"]}
    plot(f"excess-by-{name}", "Excess, ms", x_title, values_of(option, runs), series)


def plot_against_baseline():
    turns = list(csv.DictReader((DOCS / "results/against-baseline.csv").read_text().splitlines()))
    series = {turn["commit"]: [None] * len(turns) for turn in turns}
    for index, turn in enumerate(turns):
        series[turn["commit"]][index] = float(turn["excess_p99_ms"])
    labels = [turn["turn"] for turn in turns]
    plot("against-baseline", "p99 of excess, ms", "Turn", labels, series, joined=False)


plot_against_baseline()
plot_excess("size", "--largest", "Pull requests in the largest tenant, at 3 KB each")
plot_excess("load", "--rate", "Runs an hour")
plot_excess("tables", "--extra-tables", "Further tables in each tenant")
plot_excess("depth", "--ancestors", "Written ancestors of each primary")
