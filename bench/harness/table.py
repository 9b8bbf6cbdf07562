"""Results as a short table: each contender's rounds, then their median and their worst."""

import statistics
from typing import Callable, NamedTuple

from .report import Result
from .runs import ROOFLINE


class Column(NamedTuple):
    title: str
    figure: str  # of a Result
    form: str
    worst: Callable[[list[float]], float]


COLUMNS = [
    Column("wall,s", "wall_s", ".1f", max),
    Column("start", "start_s", ".1f", max),
    Column("step,ms", "step_ms", ".3f", max),
    Column("lead", "lead", ".2f", min),
    Column("by wall", "wall_lead", ".2f", min),
    Column("roof,ms", "roofline_ms", ".2f", max),
    Column("share", "roofline_share", ".0%", min),
    Column("goodput", "goodput", ".0%", min),
]

# The figures of `--summary` that are no percentages, with their forms.
AMOUNTS = {"agent,s": ".2f", "sent,MB": ".0f", "cell,ns": ".3f"}


def _figures(column: Column, results: list[Result]) -> list[float]:
    return [value for result in results if (value := getattr(result, column.figure)) is not None]


def _row(
    columns: list[Column],
    results: list[Result],
    pick: Callable[[list[float]], float] | None = statistics.median,
) -> list[str]:
    figures = {column: _figures(column, results) for column in columns}
    return [format((pick or c.worst)(f), c.form) if f else "-" for c, f in figures.items()]


def _remarks(result: Result) -> str:
    faults = f" {result.pauses} pauses, {len(result.crashes)} crashes"
    return f"{result.digest or '-'} {result.verdict}" + faults * (not result.run.is_calm)


def _spread(values: list[float], form: str) -> str:
    if len(values) < 2:
        return format(values[0], form) if values else "not seen"
    return f"{statistics.median(values):{form}} ({min(values):{form}}-{max(values):{form}})"


def _notes(results: list[Result]) -> list[str]:
    notes = []
    if crashes := [crash for result in results for crash in result.crashes]:
        stepping = [c.until_stepping_s for c in crashes if c.until_stepping_s is not None]
        lost = [c.lost_s for c in crashes if c.lost_s is not None]
        notes.append(
            f"a crash, s: until stepping {_spread(stepping, '.2f')}, lost {_spread(lost, '.2f')}; "
            f"{len(lost)} of {len(crashes)} were seen made up"
        )
    if replays := [parts for result in results for parts in result.crash_parts]:
        spreads = (f"{part} {_spread([r[part] for r in replays], '.2f')}" for part in replays[0])
        notes.append(f"until the lost seat had caught up, s: {', '.join(spreads)}")
    shares: dict[str, list[float]] = {}
    for result in results:
        for activity, percentages in result.summary.items():
            shares.setdefault(activity, []).extend(percentages)
    amounts = {name: shares.pop(name) for name in AMOUNTS if name in shares}
    if parts := [f"{name} {_spread(s, '.1f')}" for name, s in shares.items() if max(s) >= 0.5]:
        notes.append("% of a machine's time, median (least-most): " + "; ".join(parts))
    if parts := [f"{name} {_spread(s, AMOUNTS[name])}" for name, s in amounts.items()]:
        notes.append("for each machine: " + "; ".join(parts))
    for result in results:
        notes += result.timings + [f"error: {error[:300]}" for error in result.errors[:2]]
    return notes


def _kernel_line(gauges: list[Result]) -> str:
    rates = [f"{g.kernel_rate / 1e9:.2f}" if g.kernel_rate else "FAILED" for g in gauges]
    errors = [error for gauge in gauges for error in gauge.errors]
    return " ".join(["kernel, 10^9 cells/s on all seated cores:", *rates, *errors[:1]])


def as_table(results: list[Result]) -> list[str]:
    contenders: dict[str, list[Result]] = {}
    for result in results:
        if result.run.contender != ROOFLINE:
            contenders.setdefault(result.run.text, []).append(result)
    unsaid = ("rounds=", "digest=")
    names = [[w for w in text.split(",") if not w.startswith(unsaid)] for text in contenders]
    if not names:
        return []
    common = [word for word in names[0][1:] if all(word in name for name in names)]
    columns = [column for column in COLUMNS if _figures(column, results)]

    rows = [["", *(column.title for column in columns), "digest"]]
    notes = []
    for name, own in zip(names, contenders.values()):
        label = ",".join(word for word in name if word not in common)
        for result in own:
            numbered = f"{label} #{result.run.round + 1}" if len(own) > 1 else label
            rows.append([numbered, *_row(columns, [result]), _remarks(result)])
        if len(own) > 1:
            rows.append(["  median", *_row(columns, own), ""])
            rows.append(["  worst", *_row(columns, own, pick=None), ""])
        notes += [f"{label}: {note}" for note in _notes(own)]

    widths = [max(map(len, cells)) for cells in zip(*rows)]
    lines = [" ".join(common)]
    if gauges := [result for result in results if result.run.contender == ROOFLINE]:
        lines.append(_kernel_line(gauges))
    for label, *figures, remarks in rows:
        cells = [label.ljust(widths[0]), *map(str.rjust, figures, widths[1:]), remarks]
        lines.append(" ".join(cells).rstrip())
    return lines + notes
