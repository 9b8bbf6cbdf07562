"""A forecast to put through faults, and the check of its files against those of one process."""

import contextlib
import hashlib
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import zarr

from promises.check import JobChecker
from promises.history import History
from promises.nest import Workload

CELL = 10
EPOCH_SECONDS = 100  # of the forecast
FRAMES = "frames.zarr"
TABLES = "gauges.csv", "balance.csv", "forcing_used.csv", "so_far/gauges.csv"
EARLIER_SECONDS = 250  # of the run that a hot start goes on from


def is_live(workload: Workload) -> bool:
    return workload.seed % 2 == 1


def is_hot(workload: Workload) -> bool:
    return workload.seed % 4 >= 2


def write_river(folder: Path, times: np.ndarray, draw: np.random.Generator) -> None:
    bursts = (draw.random(len(times)) < 0.05) * draw.uniform(100, 3000, len(times))
    np.savetxt(folder / "river.new", np.c_[times, bursts], "%.3f", ",")
    (folder / "river.new").rename(folder / "river.csv")


def series_times(workload: Workload) -> np.ndarray:
    return np.linspace(0, workload.epochs * EPOCH_SECONDS, 8 * workload.epochs + 1)


def write_scenario(folder: Path, workload: Workload) -> None:
    """A tide floods and leaves a rough slope, and sudden bursts make the chosen step go back."""
    draw, size = np.random.default_rng(workload.seed), workload.width
    duration, side = workload.epochs * EPOCH_SECONDS, size * CELL
    y, x = np.mgrid[:size, :size] / size
    ground = 6 * x + np.sin(9 * y + 5 * x) + 0.1 * draw.random((size, size))
    ground[draw.random((size, size)) < 0.01] = -9999
    header = f"ncols {size}\nnrows {size}\nxllcorner 0\nyllcorner 0\ncellsize {CELL}"
    folder.mkdir(parents=True)
    np.savetxt(
        folder / "dem.asc", ground, "%.3f", header=f"{header}\nNODATA_value -9999", comments=""
    )
    times = series_times(workload)
    write_river(folder, times, draw)
    np.savetxt(folder / "tide.csv", np.c_[times, 2 * np.sin(times / 400)], "%.3f", ",")
    river = '{file = "river.csv", live = true}' if is_live(workload) else '"river.csv"'
    dry = np.argwhere(ground > -9999)
    gauges = (
        f'{{name = "g{row}-{at}", x = {(at + 0.5) * CELL}, y = {side - (row + 0.5) * CELL}}}'
        for row, at in draw.choice(dry, 12, replace=False)
    )
    keys = f"""terrain = "dem.asc"
manning = 0.03
gauge_every = {draw.choice([10, 50])}
frame_every = {draw.choice([35, 100])}
inflow = [{{x = {0.7 * side}, y = {0.4 * side}, radius = 40, discharge = {river}}}]
level = [{{edge = "west", level = "tide.csv"}}]
outflow = [{{edge = "south"}}]
rain = [{{rate = 40, box = [{0.8 * side}, 0, {side}, {0.3 * side}]}}]
gauge = [{", ".join(gauges)}]
"""
    (folder / "earlier.toml").write_text(f"duration = {EARLIER_SECONDS}\n{keys}")
    state = 'initial_state = "earlier/state.zarr"\n' if is_hot(workload) else ""
    (folder / "scenario.toml").write_text(f"duration = {duration}\n{state}{keys}")


def contents(out: Path) -> dict[str, str]:
    """A digest of every file but the frames, whose chunks follow the shape."""
    paths = (path for path in out.rglob("*") if path.is_file() and FRAMES not in path.parts)
    return {str(p.relative_to(out)): hashlib.sha256(p.read_bytes()).hexdigest() for p in paths}


def frames(out: Path, last: int = 0) -> set[tuple[float, int]]:
    """The time and a digest of each frame that shows, or of the `last` few."""
    store = zarr.open_consolidated(out / FRAMES, mode="r")
    numbers = range(len(store["depth"]))[-last:]
    return {(store["time"][at], hash(store["depth"][at].tobytes())) for at in numbers}


class Forecast:
    def __init__(self, folder: Path, workload: Workload, programs: Path) -> None:
        self.folder, self.workload, self.programs = folder.resolve(), workload, programs
        self.frames_shown: dict[tuple[float, int], float] = {}  # each with when it first did
        self.tables_shown: dict[tuple[str, str], float] = {}
        write_scenario(folder, workload)
        if is_hot(workload):
            self._run("polder-flood-serial", *self.arguments("earlier", "earlier.toml"))

    def arguments(self, out: str = "job", scenario: str = "scenario.toml") -> tuple[str, ...]:
        return str(self.folder / scenario), "--out", str(self.folder / out)

    def run_alone(self, program: str) -> list[str]:
        repeat = "--repeat", str(self.folder / "job/forcing_used.csv")
        return self._run(program, *self.arguments(program), *repeat * is_live(self.workload))

    @contextlib.contextmanager
    def watched(self) -> Iterator[None]:
        """Keeps reading the newest frame and the tables, and feeds a live river."""
        done, draw = threading.Event(), np.random.default_rng([self.workload.seed, 1])

        def watch() -> None:
            while not done.wait(0.1):
                self._look(self.folder / "job")
                if is_live(self.workload) and draw.random() < 0.1:
                    write_river(self.folder, series_times(self.workload), draw)

        reader = threading.Thread(target=watch)
        reader.start()
        try:
            yield
        finally:
            done.set()
            reader.join()

    def _look(self, out: Path) -> None:
        with contextlib.suppress(KeyError, ValueError):  # there is no store yet
            for frame in frames(out, last=1):
                self.frames_shown.setdefault(frame, time.time())
        for name in TABLES:
            with contextlib.suppress(FileNotFoundError):
                self.tables_shown.setdefault((name, (out / name).read_text()), time.time())

    def _run(self, program: str, *arguments: str) -> list[str]:
        command = [str(self.programs / program), *arguments]
        return subprocess.check_output(command, text=True).splitlines()


class ForecastChecker(JobChecker):
    def __init__(self, history: History, forecast: Forecast) -> None:
        super().__init__(history, forecast.run_alone("polder-flood-serial"))
        self.forecast = forecast
        self.for_the_job += [self.files, self.frames, self.tables]
        # A resume takes a live file afresh, so what showed before the last one need not stand.
        live = is_live(history.workload) and len(history.runs) > 1
        self._since = history.runs[-1].events[0]["time"] if live else 0

    def files(self) -> Iterator[str]:
        """The results have the scalar loop's bytes, and nothing else is left beside them."""
        got, due = (contents(self.forecast.folder / out) for out in ("job", "polder-flood-serial"))
        self.counts["files"] = len(due)
        yield from sorted({name for name, _ in got.items() ^ due.items()})

    def frames(self) -> Iterator[str]:
        """Every frame that ever showed is that of one process, since the scalar loop has none."""
        self.forecast.run_alone("polder-flood")
        got, due = (frames(self.forecast.folder / out) for out in ("job", "polder-flood"))
        shown = {frame for frame, when in self.forecast.frames_shown.items() if when > self._since}
        self.counts.update({"frames": len(due), "frames read early": len(shown)})
        for seconds, _ in sorted(got ^ due):
            yield f"the frame at {seconds} is wrong or missing"
        for seconds, _ in sorted(shown - due):
            yield f"a wrong frame showed at {seconds}"

    def tables(self) -> Iterator[str]:
        """A table only ever shows whole first rows of the final one, so a crash loses no update."""
        for (name, text), when in self.forecast.tables_shown.items():
            if when <= self._since:
                continue
            self.counts["tables read early"] += 1
            final = (self.forecast.folder / "job" / Path(name).name).read_text()
            if not (text.endswith("\n") and final.startswith(text)):
                yield f"{name} showed other rows at {when}"
