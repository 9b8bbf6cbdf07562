"""What every script of an open bug shares: its arguments, a work folder, builds, jobs and the verdict.

A script is run as `run.py CHECKOUT [--control]`. It exits 1 if the bug shows, 0 if Polder does right, and 2 if
the set-up failed. `--control` leaves the trigger out, and must exit 0. KEEP=1 keeps the work folder.
"""
import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

if len(sys.argv) < 2:
    print(__doc__)
    sys.exit(2)
CHECKOUT = Path(sys.argv[1]).resolve()
CONTROL = "--control" in sys.argv
BUILD = CHECKOUT / "build/release"
POLDER, FLOOD, FLOOD_SERIAL = (
    BUILD / "bin" / name for name in ("polder", "polder-flood", "polder-flood-serial")
)
PYTHON = "/usr/bin/python3"
HERE = Path(sys.argv[0]).resolve().parent
WORK = Path(tempfile.mkdtemp(prefix="bug-"))
MOST_MIB = int(os.environ.get("MOST_MIB", 10_000))

# Every process that the script starts inherits this mark, so that no other process is ever signalled.
MARK = f"BUG_WORK={WORK}".encode()
os.environ.update(BUG_WORK=str(WORK), PYTHONPATH=str(BUILD / "python"), PYTHONDONTWRITEBYTECODE="1")


def own_processes():
    found = []
    for entry in Path("/proc").iterdir():
        if entry.name.isdigit() and int(entry.name) != os.getpid():
            try:
                if MARK in (entry / "environ").read_bytes().split(b"\0"):
                    found.append(int(entry.name))
            except OSError:
                pass
    return found


def send(pid, number, group=False):
    try:
        (os.killpg if group else os.kill)(pid, number)
    except ProcessLookupError:
        pass


def end_own_processes():
    for _ in range(5):
        left = own_processes()
        if not left:
            return
        for pid in left:
            send(pid, signal.SIGKILL)
        time.sleep(0.1)


@atexit.register
def _clean_up():
    end_own_processes()
    if os.environ.get("KEEP"):
        print(f"work folder: {WORK}", file=sys.stderr)
    else:
        shutil.rmtree(WORK, ignore_errors=True)


def _guard_memory():
    """Ends the script's processes before they use up the host's memory."""

    def available():
        return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) // 1024

    def proportional(pid):
        try:
            return (
                int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0])
                // 1024
            )
        except (OSError, IndexError):
            return 0

    start = available()
    while True:
        time.sleep(0.5)
        if start - available() > MOST_MIB and sum(map(proportional, own_processes())) > MOST_MIB:
            print(f"over {MOST_MIB} MiB: ending the script's processes", flush=True)
            end_own_processes()


def _finish(code, words):
    print(words, flush=True)
    sys.exit(code)


def bug(words):
    _finish(1, f"BUG: {words}")


def right(words):
    _finish(0, f"right: {words}")


def broken(words):
    _finish(2, f"set-up failed: {words}")


def _on_exception(*caught):
    traceback.print_exception(*caught)
    print("set-up failed: an exception in the script", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


def build(source, *flags):
    """Compiles a C or C++ file, given relative to the script, against the checkout."""
    source = HERE / source
    program = WORK / source.stem
    compiler = ["cc"] if source.suffix == ".c" else ["c++", "-std=c++20"]
    done = run(
        *compiler,
        "-O2",
        "-ffp-contract=off",
        f"-I{CHECKOUT}/include",
        source,
        "-o",
        program,
        *flags,
        f"-L{BUILD}",
        f"-Wl,-rpath,{BUILD}",
        "-lpolder",
    )
    if done.returncode:
        broken(f"{source.name} does not build: {done.stderr[-800:]}")
    return program


def run(*command, timeout=300, **options):
    options.setdefault("cwd", WORK)
    return subprocess.run(
        [str(word) for word in command], capture_output=True, text=True, timeout=timeout, **options
    )


class Job:
    """`polder run FLAGS --dir WORK/name -- PROGRAM`, in the background."""

    def __init__(self, name, flags, program, **options):
        self.dir = WORK / name
        self._out, self._err = (
            tempfile.NamedTemporaryFile("w+", dir=WORK, delete=False) for _ in range(2)
        )
        flags = flags.split() if isinstance(flags, str) else flags
        command = [POLDER, "run", "--page", "off", "--dir", self.dir, *flags, "--", *program]
        options = {
            "cwd": WORK,
            "stdin": subprocess.DEVNULL,
            "stdout": self._out,
            "stderr": self._err,
        } | options
        self.process = subprocess.Popen([str(word) for word in command], **options)

    out = property(lambda self: Path(self._out.name).read_text(errors="replace"))
    err = property(lambda self: Path(self._err.name).read_text(errors="replace"))

    def running(self):
        return self.process.poll() is None

    def status(self):
        return json.loads(
            run(POLDER, "status", "--dir", self.dir, "--json", timeout=30).stdout or "{}"
        )

    def until(self, what, test, limit=120):
        deadline = time.monotonic() + limit
        while time.monotonic() < deadline and self.running():
            status = self.status()
            if status.get("pods") and test(status):
                return status
            time.sleep(0.1)
        broken(f"never saw {what}: {self.err[-400:]}")

    def steady(self, superstep=1):
        return self.until(
            f"superstep {superstep}, all protected",
            lambda s: s["superstep"] >= superstep and all(p["protected"] for p in s["pods"]),
        )

    def stop(self):
        run(POLDER, "stop", "--dir", self.dir)
        return self.wait()

    def wait(self, limit=300):
        """The exit status, or None if the job still runs after `limit` seconds."""
        try:
            return self.process.wait(limit)
        except subprocess.TimeoutExpired:
            return None


def crash(machine):
    """Kills a machine, as `polder status --json` lists it, with its workers."""
    send(machine["pid"], signal.SIGKILL, group=True)


if not POLDER.exists():
    broken(f"{POLDER} is not built")
sys.excepthook = _on_exception
signal.signal(signal.SIGTERM, lambda *_: broken("told to end"))
threading.Thread(target=_guard_memory, daemon=True).start()
