"""Runs the recorder under `polder run`, and keeps what can be seen of the job from this machine.

It needs only the standard library. What follows `--` is passed to `polder run`.
"""

import argparse
import contextlib
import dataclasses
import gzip
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from promises import clocks
from promises.nest import Workload

PROGRAMS = Path(__file__).resolve().parents[2] / "build/release/bin"
EVENT_SECONDS = 0.02  # a swap goes from its event to the next step in about three times that
CLOCK_SECONDS = 3


@dataclasses.dataclass(frozen=True)
class Setup:
    workload: Workload
    programs: Path = PROGRAMS
    sample_seconds: float = 0.1
    volatile_disks: bool = False  # a power cut takes all that was not synced
    spares: int = 2  # of a cluster, where a lost machine comes back only at a resume
    resizes: bool = False  # each resume draws its number of machines
    slowable: bool = False  # a machine's cores seem slow while its records hold a file `slow`
    clock: str | None = None  # the host whose clock all machines measure theirs against
    arguments: tuple[str, ...] = ()  # in place of the workload's


class Recording:
    """One `polder run` command, from start to exit. `prefix` goes before it."""

    def __init__(
        self,
        setup: Setup,
        folder: Path,
        directory: Path,
        flags: Sequence[str],
        prefix: Sequence[str] = (),
    ) -> None:
        self.setup, self.folder, self.directory = setup, folder, directory
        self.status: dict[str, Any] = {}
        self._seats: dict[str, int | None] = {}
        self._last_sample: dict[str, Any] = {}
        self.events: list[dict[str, Any]] = []
        self._events_copied = 0  # bytes
        self._copying = threading.Lock()
        folder.mkdir(parents=True, exist_ok=True)
        self._append("seen", start=dataclasses.asdict(setup.workload))
        command = [*prefix, str(setup.programs / "polder"), "run", "--dir", str(directory)]
        command += ["--shape", setup.workload.shape, "--page", "off", *flags, "--"]
        command += [
            f"{setup.programs}/polder-{setup.workload.program}",
            *(setup.arguments or setup.workload.arguments()),
        ]
        variables = {"RECORDER_HISTORY": str(folder.resolve())}
        if setup.slowable:
            variables["LD_PRELOAD"] = str(setup.programs.resolve() / "libslow_cores.so")
            variables["SLOW_CORES_WHILE"] = str(folder.resolve() / "slow")
        with open(folder / "errors.txt", "a") as errors:
            self.process = subprocess.Popen(
                command,
                env=os.environ | variables,
                stdout=subprocess.PIPE,
                stderr=errors,
                text=True,
            )
        jobs = (self._listen, self._watch, self._follow_events, self._follow_clock)
        self._threads = [threading.Thread(target=job) for job in jobs]
        for thread in self._threads:
            thread.start()

    def wait(self) -> int:
        for thread in self._threads:
            thread.join()
        return self.process.returncode

    def copy_events(self) -> None:
        """As they come, since a crash takes the job's own file. It may be gone, or not yet made."""
        source = self.directory / "events.jsonl"
        with self._copying, contextlib.suppress(FileNotFoundError), open(source, "rb") as events:
            events.seek(self._events_copied)
            # In one read, or the rest of a line that is being written would pass for another.
            lines, newline, _ = events.read().rpartition(b"\n")
            if not newline:
                return
            with open(self.folder / "events.jsonl", "ab") as copy:
                self._events_copied += copy.write(lines + newline)
            for line in lines.split(b"\n"):
                with contextlib.suppress(ValueError):  # a power cut may have torn it
                    self.events.append(json.loads(line))

    def _append(self, name: str, **entry: object) -> None:
        with open(self.folder / f"{name}.jsonl", "a") as file:
            print(json.dumps({"time": time.time(), **entry}, separators=(",", ":")), file=file)

    def _listen(self) -> None:
        for line in self.process.stdout or ():
            self._append("output", line=line.rstrip("\n"))

    def _watch(self) -> None:
        while self.process.poll() is None:
            time.sleep(self.setup.sample_seconds)
            self._sample()
        self._sample()
        self._append("seen", exit=self.process.returncode)

    def _follow_events(self) -> None:
        while self.process.poll() is None:
            time.sleep(EVENT_SECONDS)
            self.copy_events()
        self.copy_events()

    def _follow_clock(self) -> None:
        while self.setup.clock and self.process.poll() is None:
            if answer := clocks.measure(self.setup.clock):
                self._append("clock", ahead=answer[0], round_trip=answer[1])
            time.sleep(CLOCK_SECONDS)

    def _sample(self) -> None:
        command = [f"{self.setup.programs}/polder", "status", "--json", f"--dir={self.directory}"]
        answer = subprocess.run(command, capture_output=True, text=True)
        if answer.returncode != 0:
            return
        status = json.loads(answer.stdout)
        # Until this run has written its own status, the folder holds that of the run before.
        if not self.status and status["state"] not in ("starting", "running"):
            return
        self.status = status
        sample = {key: status[key] for key in ("state", "job_save", "resumed_from")}
        sample["saved"] = status["saved_in_memory"]
        sample["pods"] = [
            [pod["id"], pod["saved"], int(pod["protected"] and not pod["recovering"])]
            for pod in status["pods"]
        ]
        seats = {machine["id"]: machine["pod"] for machine in status["machines"]}
        if seats != self._seats:
            self._append("seen", seats=seats)
        if sample != self._last_sample:
            self._append("seen", status=sample)
        self._seats, self._last_sample = seats, sample


def compress(folder: Path) -> None:
    """Adds each log to its .gz file, which may hold an earlier start of the same run."""
    for path in [*folder.glob("*.log"), *folder.glob("*.jsonl")]:
        with gzip.open(f"{path}.gz", "ab") as file:
            file.write(path.read_bytes())
        path.unlink()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="this machine's folder of records")
    parser.add_argument("--run", type=int, default=1, help="add one for each resume of the job")
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--shape", required=True)
    parser.add_argument("--program", choices=("recorder", "tiler", "shifter"), default="recorder")
    numbers = {"seed": 1, "epochs": 40, "steps": 30, "pace-ms": 100, "width": 1}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--programs", type=Path, default=PROGRAMS)
    parser.add_argument("--slowable", action="store_true", help="slow while runN/slow exists")
    parser.add_argument("--clock", metavar="HOST", help="measure this clock against that host's")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    given = parser.parse_args(sys.argv[1:split])
    workload = Workload(*(getattr(given, field.name) for field in dataclasses.fields(Workload)))
    folder = given.history / f"run{given.run}"
    setup = Setup(workload, given.programs, 0.5, slowable=given.slowable, clock=given.clock)
    status = Recording(setup, folder, given.dir, sys.argv[split:][1:]).wait()
    compress(folder)
    return status


if __name__ == "__main__":
    sys.exit(main())
