"""A forecast to put through faults, and the check of its files against those of one process."""

import contextlib
import hashlib
import subprocess
import threading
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
    times = np.linspace(0, duration, 8 * workload.epochs + 1)
    bursts = (draw.random(len(times)) < 0.05) * draw.uniform(100, 3000, len(times))
    for name, values in (("river", bursts), ("tide", 2 * np.sin(times / 400))):
        np.savetxt(folder / f"{name}.csv", np.c_[times, values], "%.3f", ",")
    dry = np.argwhere(ground > -9999)
    gauges = (
        f'{{name = "g{row}-{at}", x = {(at + 0.5) * CELL}, y = {side - (row + 0.5) * CELL}}}'
        for row, at in draw.choice(dry, 12, replace=False)
    )
    (folder / "scenario.toml").write_text(
        f"""terrain = "dem.asc"
manning = 0.03
duration = {duration}
gauge_every = {draw.choice([10, 50])}
frame_every = {draw.choice([35, 100])}
inflow = [{{x = {0.7 * side}, y = {0.4 * side}, radius = 40, discharge = "river.csv"}}]
level = [{{edge = "west", level = "tide.csv"}}]
outflow = [{{edge = "south"}}]
rain = [{{rate = 40, box = [{0.8 * side}, 0, {side}, {0.3 * side}]}}]
gauge = [{", ".join(gauges)}]
"""
    )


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
        self.folder, self.programs = folder.resolve(), programs
        self.shown: set[tuple[float, int]] = set()
        write_scenario(folder, workload)

    def arguments(self, out: str = "job") -> tuple[str, ...]:
        return str(self.folder / "scenario.toml"), "--out", str(self.folder / out)

    def run_alone(self, program: str) -> list[str]:
        command = [str(self.programs / program), *self.arguments(program)]
        return subprocess.check_output(command, text=True).splitlines()

    @contextlib.contextmanager
    def watched(self) -> Iterator[None]:
        """Keeps reading the newest frame, as a forecaster would."""
        done = threading.Event()

        def watch() -> None:
            while not done.wait(0.1):
                with contextlib.suppress(KeyError, ValueError):  # there is no store yet
                    self.shown |= frames(self.folder / "job", last=1)

        reader = threading.Thread(target=watch)
        reader.start()
        try:
            yield
        finally:
            done.set()
            reader.join()


class ForecastChecker(JobChecker):
    def __init__(self, history: History, forecast: Forecast) -> None:
        super().__init__(history, forecast.run_alone("polder-flood-serial"))
        self.forecast = forecast
        self.for_the_job += [self.files, self.frames]

    def files(self) -> Iterator[str]:
        """The results have the scalar loop's bytes, and nothing else is left beside them."""
        got, due = (contents(self.forecast.folder / out) for out in ("job", "polder-flood-serial"))
        self.counts["files"] = len(due)
        yield from sorted({name for name, _ in got.items() ^ due.items()})

    def frames(self) -> Iterator[str]:
        """Every frame that ever showed is that of one process, since the scalar loop has none."""
        self.forecast.run_alone("polder-flood")
        got, due = (frames(self.forecast.folder / out) for out in ("job", "polder-flood"))
        self.counts.update({"frames": len(due), "frames read early": len(self.forecast.shown)})
        for time, _ in sorted(got ^ due):
            yield f"the frame at {time} is wrong or missing"
        for time, _ in sorted(self.forecast.shown - due):
            yield f"a wrong frame showed at {time}"
