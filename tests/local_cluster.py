"""Drives real `polder run --local` jobs from outside, as an operator would."""

import contextlib
import json
import os
import select
import signal
import subprocess
import time
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Generator, Iterator, Optional, Sequence, TypeVar

ROOT = Path(__file__).resolve().parent.parent
BUILD = Path(os.environ.get("POLDER_BUILD", ROOT / "build" / "release")).resolve()
SANITIZER = {"asan": "libasan.so.8", "tsan": "libtsan.so.2"}.get(BUILD.name)

# Only a hang should ever reach this. Sanitizers make programs about ten times slower.
PATIENCE_SECONDS = 1500.0 if SANITIZER else 300.0

POLL_SECONDS = 0.02

Json = dict[str, Any]
T = TypeVar("T")


def program(name: str) -> Path:
    """A program from the build folder, which POLDER_BUILD can override."""
    path = BUILD / "bin" / name
    assert path.exists(), f"{path} is missing: run scripts/build"
    return path


def wait_until(probe: Callable[[], Optional[T]], what: str, seconds: float = PATIENCE_SECONDS) -> T:
    """Returns the first true value of `probe`."""
    deadline = time.monotonic() + seconds
    while not (value := probe()):
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}"
        time.sleep(POLL_SECONDS)
    return value


@dataclass(frozen=True)
class Result:
    status: int
    stdout: str
    stderr: str

    @property
    def digest(self) -> str:
        """The digest that a successful run prints last."""
        assert self.status == 0, self.stderr
        word, digest = self.stdout.splitlines()[-1].split()
        assert word == "digest", self.stdout
        return digest


def run(*command: object, seconds: float = PATIENCE_SECONDS) -> Result:
    """Runs a command that starts no cluster."""
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=seconds)
    return Result(done.returncode, done.stdout, done.stderr)


def run_serial(*arguments: object) -> Result:
    """The flood's scalar loop, which takes minutes where a cluster takes seconds."""
    return run(program("polder-flood-serial"), *arguments, seconds=3 * PATIENCE_SECONDS)


def has_exited(pid: int) -> bool:
    """With all its threads. It need not have been reaped."""
    try:
        handle = os.pidfd_open(pid)
    except (ProcessLookupError, FileNotFoundError):  # the second if a thread has its id by now
        return True
    try:
        return bool(select.select([handle], [], [], 0)[0])
    finally:
        os.close(handle)


def signal_processes(pids: Sequence[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Job:
    """One `polder run`. Tests get theirs from the `start_job` fixture, which cleans up."""

    def __init__(
        self,
        directory: Path,
        options: Sequence[object],
        command: Sequence[object],
        env: Optional[dict[str, str]] = None,
        prefix: Sequence[str] = (),
    ):
        """With the sole option `attach`, it takes up the job in that folder."""
        self.directory = directory
        # Every descendant inherits this mark, whatever its process group or parent becomes.
        self._mark = uuid.uuid4().hex
        self._stdout = directory.with_name(f"{directory.name}-{self._mark[:6]}.stdout")
        self._stderr = self._stdout.with_suffix(".stderr")
        arguments = [program("polder"), "run", *options, "--dir", directory, "--", *command]
        if list(options) == ["attach"]:
            arguments = [program("polder"), "attach", "--dir", directory]
        with self._stdout.open("w") as stdout, self._stderr.open("w") as stderr:
            self.launcher = subprocess.Popen(
                [*prefix, *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                env={**os.environ, **(env or {}), "POLDER_TEST_MARK": self._mark},
                start_new_session=True,
            )

    @property
    def stdout(self) -> str:
        return self._stdout.read_text(errors="replace")

    @property
    def stderr(self) -> str:
        return self._stderr.read_text(errors="replace")

    def status(self) -> Optional[Json]:
        """What `polder status --json` says, or None before the job has a status."""
        result = run(program("polder"), "status", "--dir", self.directory, "--json")
        return json.loads(result.stdout) if result.status == 0 else None

    def _follow_status(self) -> Generator[Json, None, None]:
        """The newest status, again and again, for as long as the launcher runs and there is one."""
        words = ["status", "--dir", self.directory, "--json", "--every", POLL_SECONDS]
        command = [str(word) for word in (program("polder"), *words)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as source:
            assert source.stdout
            try:
                rest = b""
                while self.launcher.poll() is None:
                    assert select.select([source.stdout], [], [], PATIENCE_SECONDS)[0], "no status"
                    if not (more := os.read(source.stdout.fileno(), 1 << 20)):
                        return
                    *lines, rest = (rest + more).split(b"\n")
                    if lines:
                        yield json.loads(lines[-1])
            finally:
                source.kill()

    def events(self) -> list[Json]:
        """The whole lines of events.jsonl so far."""
        path = self.directory / "events.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [json.loads(line) for line in lines]

    def wait_for(self, condition: Callable[[Json], object], what: str = "a status") -> Json:
        """Returns the first status that meets `condition`. Fails if the job ends without one."""
        deadline = time.monotonic() + PATIENCE_SECONDS

        def probe() -> Optional[Json]:
            if self.launcher.poll() is not None:
                last = self.status()
                assert last and condition(
                    last
                ), f"the job ended before {what}: {last}\n{self.stderr}"
                return last
            with contextlib.closing(self._follow_status()) as statuses:
                for status in statuses:
                    if condition(status):
                        return status
                    if time.monotonic() > deadline:
                        break
            return None

        return wait_until(probe, what)

    def wait_for_superstep(self, superstep: int) -> Json:
        return self.wait_for(
            lambda status: status["state"] == "running" and status["superstep"] >= superstep,
            f"superstep {superstep}",
        )

    def signal_machine(self, machine: Json, number: int = signal.SIGKILL) -> None:
        """Signals all processes of an entry of the status's "machines"."""
        os.killpg(machine["pid"], number)

    def crash_in_pod(self, pod: int) -> None:
        """Kills the first machine that the status lists for this pod."""
        status = self.wait_for(lambda status: status["state"] == "running", "it runs")
        self.signal_machine(next(m for m in status["machines"] if m["pod"] == pod))

    def finish(self, seconds: float = PATIENCE_SECONDS) -> Result:
        """Waits for the launcher to exit."""
        return Result(self.launcher.wait(seconds), self.stdout, self.stderr)

    def processes(self, variable: bytes = b"") -> list[int]:
        """The live processes that descend from this job, and were started with `variable`."""
        found = []
        for pid in filter(str.isdecimal, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                environment = Path(f"/proc/{pid}/environ").read_bytes()
                if self._mark.encode() in environment and variable in environment:
                    found.append(int(pid))
        return found

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        """Pauses the workers, so that a short job cannot end while a test looks at it.

        This needs no status, whose files can lag behind the job on a busy disk.
        """
        workers = self.processes(b"POLDER_CHANNEL=")
        signal_processes(workers, signal.SIGSTOP)
        try:
            yield
        finally:
            signal_processes(workers, signal.SIGCONT)

    def kill(self) -> None:
        """Ends every process of the job at once, as a power cut would."""
        # A dying process loses its mark, with its memory, before it lets go of its locks.
        dying = []

        def sweep() -> bool:
            alive = self.processes()
            signal_processes(alive, signal.SIGSTOP)  # so that none sees another die
            signal_processes(alive, signal.SIGKILL)
            dying.extend(alive)
            return not alive and all(map(has_exited, dying))

        wait_until(sweep, "the job's processes to die")
        self.launcher.wait()

    def close(self) -> None:
        """Kills what is left. A job that ended by itself must have left nothing."""
        try:
            if self.launcher.poll() is not None:
                wait_until(lambda: not self.processes(), "leftover processes to exit", seconds=10)
        finally:
            self.kill()
            print(f"--- standard error of {self.directory}\n{self.stderr[-8000:]}")
