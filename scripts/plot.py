#!/usr/bin/env python3
"""Draws journal/curves/images/excess-by-CURVE.svg from journal/curves/results/CURVE.jsonl.

Each line of that file is one report of `pr-run`, as far.sh or measure.sh prints it, and becomes one point.
"""

import argparse
import json
import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

Measurement = dict[str, Any]

CURVES_FOLDER = Path(__file__).resolve().parent.parent / "journal/curves"
WIDTH, HEIGHT = 400, 250
LEFT, RIGHT, TOP, BOTTOM = 55, 385, 55, 205
COLOURS = {"p99": "#c2410c", "p50": "#1d4ed8"}
GOAL_MS = 250
TICKS = [-10_000, -1000, -300, -100, -30, 0, 30, 100, 300, 1000, 3000, 10_000, 100_000, 1_000_000]


def option(name: str, measurement: Measurement) -> str:
    words: list[str] = measurement["command"].split()
    value = words[words.index(name) + 1]
    return f"{int(value):,}" if value.isdigit() else value


def figure(name: str, measurement: Measurement) -> float | None:
    """None if the benchmark broke off, or if failed runs made the figure infinite."""
    value: float | None = measurement["report"] and measurement["report"]["figures"][name]
    return value


def round_trip(measurement: Measurement) -> str:
    milliseconds = figure("round_trip_to_nodes_ms", measurement)
    return "?" if milliseconds is None else f"{milliseconds:.1f}"


# The title of each curve's horizontal axis, and how a point gets its label there.
CURVES: dict[str, tuple[str, Callable[[Measurement], str]]] = {
    "load": ("Runs an hour", lambda measurement: option("--rate", measurement)),
    "size": ("Size of the largest tenant", lambda measurement: option("--size", measurement)),
    "distance": ("Measured round trip between hosts, ms", round_trip),
}


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#111") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def rule(y: float, style: str) -> str:
    return f'<path d="M{LEFT} {y:.0f}H{RIGHT}" {style}/>'


def scale(milliseconds: float) -> float:
    """Logarithmic but for the values near zero, since an excess can be negative."""
    return math.asinh(milliseconds / 30)


def draw(x_title: str, labels: list[str], series: dict[str, list[float | None]]) -> str:
    """Each of `series` has a value, or None for a failure, for each of the evenly spaced `labels`."""
    shown = [0, GOAL_MS, *(value for values in series.values() for value in values if value is not None)]
    low = max(tick for tick in TICKS if tick <= min(shown))
    high = min(tick for tick in TICKS if tick >= max(shown))
    xs = [LEFT + (RIGHT - LEFT) * (index + 0.5) / len(labels) for index in range(len(labels))]

    def y_of(value: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * (scale(value) - scale(low)) / (scale(high) - scale(low))

    parts = [text(WIDTH / 2, 18, "A run's excess, ms"), text(WIDTH / 2, HEIGHT - 8, x_title)]
    parts += [text(x, BOTTOM + 17, label) for x, label in zip(xs, labels)]
    for tick in (tick for tick in TICKS if low <= tick <= high):
        parts += [rule(y_of(tick), 'stroke="#e5e7eb"'), text(LEFT - 5, y_of(tick) + 4, f"{tick:,}", "end")]
    parts += [rule(y_of(GOAL_MS), 'stroke="#111" stroke-dasharray="3"'), text(RIGHT, 40, "- - goal for the p99", "end")]
    for index, (name, values) in enumerate(series.items()):
        colour = COLOURS[name]
        parts.append(text(LEFT + 60 * index, 40, f"● {name}", "start", colour))
        failed = [x for x, value in zip(xs, values) if value is None]
        parts += [text(x, TOP + 12 * (index + 1), "failed", colour=colour) for x in failed]
        points = [(round(x), round(y_of(value))) for x, value in zip(xs, values) if value is not None]
        parts += [f'<circle cx="{x}" cy="{y}" r="4" fill="{colour}"/>' for x, y in points]
        path = " ".join(f"{x},{y}" for x, y in points)
        parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}"/>')
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" '
        'font-family="sans-serif" font-size="12">\n'
        '<rect width="100%" height="100%" fill="white"/>\n' + "\n".join(parts) + "\n</svg>\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("curves", nargs="+", choices=CURVES)
    for curve in parser.parse_args().curves:
        x_title, label = CURVES[curve]
        points = [json.loads(line) for line in (CURVES_FOLDER / "results" / f"{curve}.jsonl").read_text().splitlines()]
        series = {name: [figure(f"excess_{name}_ms", point) for point in points] for name in COLOURS}
        image = draw(x_title, [label(point) for point in points], series)
        (CURVES_FOLDER / "images" / f"excess-by-{curve}.svg").write_text(image, encoding="utf-8")


if __name__ == "__main__":
    main()
