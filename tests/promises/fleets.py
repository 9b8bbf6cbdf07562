"""Machines to run the recorder on, and the means to hurt them from outside."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from faults.disks import VolatileDisk
from promises.history import Fault
from promises.record import Recording, Setup

MACHINES_PER_POD = 3


def send(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Fleet(ABC):
    def __init__(self, setup: Setup, root: Path, machines: int, flags: list[str]) -> None:
        self.setup, self.root, self.size, self.flags = setup, root, machines, flags
        self.sizes = range(machines, machines + setup.spares + 1)  # that a resume may have
        self.recordings: dict[str, Recording] = {}
        self._last_end = 0.0

    @abstractmethod
    def start(self, run: int) -> None:
        """Gives the same command again."""

    @abstractmethod
    def pids(self, machine: dict[str, Any]) -> list[int]:
        """What to signal, to reach all of a machine's processes."""

    @abstractmethod
    def lose(self, machine: dict[str, Any], silently: bool) -> None:
        """Takes a machine and its disk. Its peers see no connection close, if `silently`."""

    @abstractmethod
    def cut_power(self) -> None:
        """Ends every process at once."""

    def statuses(self) -> list[dict[str, Any]]:
        """Those of live machines, but for spares, which know no pod."""
        live = [r.status for r in self.recordings.values() if r.process.poll() is None and r.status]
        return [s for s in live if any(machine["pod"] is not None for machine in s["machines"])]

    def machines(self) -> list[dict[str, Any]]:
        """The live machines, each as its own host sees it."""
        return [m for status in self.statuses() for m in status["machines"] if m.get("pid")]

    def events(self, kind: str, pod: int) -> list[dict[str, Any]]:
        """Those of this run so far, oldest first."""
        told = (event for recording in self.recordings.values() for event in recording.events)
        found = [event for event in told if (event["kind"], event["pod"]) == (kind, pod)]
        return sorted((e for e in found if e["time"] > self._last_end), key=lambda e: e["time"])

    def running(self) -> bool:
        return any(recording.process.poll() is None for recording in self.recordings.values())

    def stop(self, faults: Iterable[Fault]) -> None:
        """A machine may say that it could not reach the job only if this run has had a cut, or
        has been made to let that machine go. Then the next one is asked."""
        met = {(fault.kind, fault.machine) for fault in faults if fault.time > self._last_end}
        was_cut = any(kind == "cut" for kind, _ in met)
        for name, live in list(self.recordings.items()):
            if live.process.poll() is not None:
                continue
            command = [f"{self.setup.programs}/polder", "stop", f"--dir={live.directory}"]
            done = subprocess.run(command, capture_output=True)
            is_excused = was_cut or ("slow", name) in met or ("drain", name) in met
            if done.returncode != os.EX_UNAVAILABLE or not is_excused:
                return done.check_returncode()
        raise RuntimeError("no machine could reach the job to stop it")

    def end_run(self) -> None:
        self.cut_power()
        for recording in self.recordings.values():
            recording.wait()
        self._last_end = time.time()

    def close(self) -> None:
        self.end_run()


class LocalFleet(Fleet):
    """`polder run --local`."""

    def start(self, run: int) -> None:
        flags = ["--local", str(self.size), "--spares", "1", *self.flags]
        folder = self.root / f"records/host/run{run}"
        self.recordings = {"host": Recording(self.setup, folder, self.root / "job", flags)}

    def pids(self, machine: dict[str, Any]) -> list[int]:
        return [-machine["pid"]]

    def lose(self, machine: dict[str, Any], silently: bool) -> None:
        send(self.pids(machine), signal.SIGSTOP if silently else signal.SIGKILL)
        shutil.rmtree(machine["dir"], ignore_errors=True)

    def cut_power(self) -> None:
        if not self.running():
            return
        # The launcher's children, since the status may not yet list a machine that just started.
        launcher = self.recordings["host"].process.pid
        send([launcher], signal.SIGSTOP)
        lists = Path(f"/proc/{launcher}/task").glob("*/children")
        pids = [-int(pid) for children in lists for pid in children.read_text().split()]
        send(pids, signal.SIGSTOP)
        send([*pids, launcher], signal.SIGKILL)


class NamespaceFleet(Fleet):
    """The cluster form of `polder run`, with a network namespace for each machine. Needs root."""

    def __init__(self, setup: Setup, root: Path, machines: int, flags: list[str]) -> None:
        super().__init__(setup, root, machines, flags)
        self.addresses = {f"node{n}": f"10.0.0.{n + 1}" for n in range(machines + setup.spares)}
        root.mkdir(parents=True, exist_ok=True)
        subprocess.run([setup.programs / "polder", "keygen", root / "key"], check=True)
        volatile = self.addresses if setup.volatile_disks else ()
        self._disks = [VolatileDisk(root / f"{name}.disk", root / name) for name in volatile]
        for name in ("hub", *self.addresses):
            subprocess.run(["ip", "netns", "add", self._namespace(name)], check=True)
        self._inside("hub", "ip -batch -", "link add hub up type bridge")
        for name, address in self.addresses.items():
            wire = f"link add {name} up master hub type veth peer eth0"
            self._inside("hub", "ip -batch -", f"{wire} netns {self._namespace(name)}")
            links = f"address add {address}/24 dev eth0\nlink set eth0 up\nlink set lo up"
            self._inside(name, "ip -batch -", links)

    def start(self, run: int) -> None:
        self.heal()
        self.start_side(run, list(self.addresses))

    def start_side(self, run: int, names: list[str]) -> None:
        """Gives the command to these machines, which know of no others."""
        join = ",".join(self.addresses[name] for name in names[:3])
        flags = ["--machines", str(min(self.size, len(names))), "--join", join]
        flags += ["--key", str(self.root / "key")]
        for name in names:
            self.recordings[name] = Recording(
                self.setup,
                self.root / f"records/{name}/run{run}",
                self.root / name,
                [*flags, "--name", name, *self.flags],
                prefix=["ip", "netns", "exec", self._namespace(name)],
            )

    def pids(self, machine: dict[str, Any]) -> list[int]:
        return self._pids(machine["id"])

    def lose(self, machine: dict[str, Any], silently: bool) -> None:
        if silently:
            self.cut([machine["id"]], one_way=False, table="lost")
        send(self.pids(machine), signal.SIGKILL)
        self.recordings[machine["id"]].copy_events()
        shutil.rmtree(self.root / machine["id"], ignore_errors=True)

    def cut(self, side: list[str], one_way: bool, table: str = "cut") -> None:
        """Drops what `side` sends to the others and, unless `one_way`, what they send to it."""
        others = ", ".join(address for name, address in self.addresses.items() if name not in side)
        rules = (
            f"chain sent {{ type filter hook output priority 0; ip daddr {{{others}}} drop; }}\n"
        )
        if not one_way:
            rules += (
                f"chain got {{ type filter hook input priority 0; ip saddr {{{others}}} drop; }}"
            )
        for name in side:
            self._inside(name, "nft -f -", f"table ip {table} {{\n{rules}\n}}")

    @contextlib.contextmanager
    def slowed(self, name: str) -> Iterator[None]:
        assert self.setup.slowable
        marker = self.recordings[name].folder / "slow"
        marker.touch()
        try:
            yield
        finally:
            marker.unlink()

    def heal(self, tables: Iterable[str] = ("cut", "lost")) -> None:
        script = "\n".join(f"add table ip {table}\ndelete table ip {table}" for table in tables)
        for name in self.addresses:
            self._inside(name, "nft -f -", script)

    def cut_power(self) -> None:
        pids = [pid for name in self.addresses for pid in self._pids(name)]
        send(pids, signal.SIGSTOP)
        send(pids + [pid for name in self.addresses for pid in self._pids(name)], signal.SIGKILL)

    def end_run(self) -> None:
        super().end_run()
        for disk in self._disks:
            disk.cut_power()

    def close(self) -> None:
        super().close()
        for disk in self._disks:
            disk.close()
        for name in ("hub", *self.addresses):
            subprocess.run(["ip", "netns", "delete", self._namespace(name)], check=True)

    def _namespace(self, name: str) -> str:
        return f"promises-{os.getpid()}-{name}"

    def _pids(self, name: str) -> list[int]:
        listing = subprocess.check_output(["ip", "netns", "pids", self._namespace(name)])
        return [int(pid) for pid in listing.split()]

    def _inside(self, name: str, command: str, script: str) -> None:
        words = ["ip", "netns", "exec", self._namespace(name), *command.split()]
        subprocess.run(words, input=script + "\n", text=True, check=True)
