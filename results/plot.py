#!/usr/bin/env python3
"""Draws docs/latency-distribution.svg and docs/latency-over-time.svg from the summaries in this directory."""
import json
import math
from pathlib import Path

RESULTS_DIRECTORY = Path(__file__).resolve().parent
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"]
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 820, 380, 70, 190, 36, 50


def load_summary(run, phase):
    summaries = map(json.loads, (RESULTS_DIRECTORY / f"validators-{run}.jsonl").read_text().splitlines())
    return next(summary for summary in summaries if summary["phase"] == phase)


def write_chart(file_name, title, x_axis, y_axis, series):
    """An axis is (label, ticks, scale), where ticks maps values to text. series maps a name to its points."""

    def project(axis, value, start, end):
        _, ticks, scale = axis
        lowest, highest = scale(min(ticks)), scale(max(ticks))
        return start + (end - start) * (min(max(scale(value), lowest), highest) - lowest) / (highest - lowest)

    def get_x(value):
        return project(x_axis, value, LEFT, WIDTH - RIGHT)

    def get_y(value):
        return project(y_axis, value, HEIGHT - BOTTOM, TOP)

    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/><text x="{LEFT}" y="20" font-weight="bold">{title}</text>',
        f'<text x="{(LEFT + WIDTH - RIGHT) / 2}" y="{HEIGHT - 10}" text-anchor="middle">{x_axis[0]}</text>',
        f'<text transform="translate(16 {HEIGHT / 2}) rotate(-90)" text-anchor="middle">{y_axis[0]}</text>',
    ]
    for value, text in x_axis[1].items():
        parts.append(f'<path d="M{get_x(value):.0f} {TOP}V{HEIGHT - BOTTOM}" stroke="#ddd"/>')
        parts.append(f'<text x="{get_x(value):.0f}" y="{HEIGHT - BOTTOM + 17}" text-anchor="middle">{text}</text>')
    for value, text in y_axis[1].items():
        parts.append(f'<path d="M{LEFT} {get_y(value):.0f}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        parts.append(f'<text x="{LEFT - 6}" y="{get_y(value) + 4:.0f}" text-anchor="end">{text}</text>')
    for index, (name, points) in enumerate(series.items()):
        coordinates = " ".join(f"{get_x(x):.1f},{get_y(y):.1f}" for x, y in points)
        parts.append(f'<polyline points="{coordinates}" fill="none" stroke="{COLORS[index]}" stroke-width="2"/>')
        parts.append(f'<text x="{WIDTH - RIGHT + 14}" y="{TOP + 14 + 20 * index}" fill="{COLORS[index]}">{name}</text>')
    (RESULTS_DIRECTORY.parent / "docs" / file_name).write_text("\n".join(parts) + "\n</svg>\n")


def compute_slower_shares(summary):
    total_count = remaining_count = summary["latency_ms"]["count"]
    for bucket in summary["latency_histogram"]:
        remaining_count -= bucket["count"]
        if bucket["upper_ms"] is not None:
            yield bucket["upper_ms"], max(remaining_count / total_count, 1e-9)


def list_p99_by_second(summary):
    """A second whose p99 is infinite is drawn at the top of the chart."""
    return [(second["start_s"], second["p99_ms"] or math.inf) for second in summary["per_second"]]


if __name__ == "__main__":
    summaries = {
        "2,000": load_summary("2000", "mixed"),
        "512": load_summary("512", "mixed"),
        "512, worldwide": load_summary("512", "mixed-worldwide"),
        "512, faster machines": load_summary("512-short", "mixed"),
    }
    latency_ticks = {250 * 2**power: f"{0.25 * 2**power:g} s" for power in range(7)}
    write_chart(
        "latency-distribution.svg",
        "Latency at the terminal with a fifth lying, by validator count",
        ("Latency", latency_ticks, math.log),
        ("Share of payments that are slower", {1: "100%", 0.1: "10%", 0.01: "1%", 0.001: "0.1%"}, math.log),
        {name: list(compute_slower_shares(summary)) for name, summary in summaries.items()},
    )
    write_chart(
        "latency-over-time.svg",
        "p99 of each second with a fifth lying, by validator count",
        ("Seconds into the run", {second: second for second in range(0, 301, 60)}, float),
        ("p99", latency_ticks, math.log),
        {name: list_p99_by_second(summary) for name, summary in summaries.items()},
    )
