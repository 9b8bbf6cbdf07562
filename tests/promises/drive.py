"""Puts a program through faults on this host. Where a fault lands depends on timing."""

import contextlib
import dataclasses
import json
import math
import random
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from promises import host
from promises.fleets import MACHINES_PER_POD, Fleet, LocalFleet, NamespaceFleet, send
from promises.history import EVERY_MACHINE, Fault, History, load, seated_in
from promises.record import Setup

PATIENCE_SECONDS = 60  # a job that does not do the next thing by then is ended, and fails the check
CUT_OFF_SECONDS = 8
SWAP_DUE_SECONDS = (7.5, 11.0)  # after a machine has become slow
MOVE_SECONDS = 0.5  # from the start of a move until the pod is protected
SURVIVABLE = (
    "pause",
    "drain",
    "crash_in_a_drain",
    "kill_worker",
    "kill",
    "freeze",
    "freeze_at_save",
    "freeze_while_read",
    "lose_one_in_every_pod",
    "crashes_at_a_save",
    "crashes_in_a_replay",
    "crash_beside_a_repair",
)
DISASTERS = ("lose_both_copies", "lose_pod", "power_cut", "crash_in_a_repair", "stop")
CUTS = ("short_cut", "long_cut", "one_way_cut", "resume_on_both_sides")
SWAPS = ("swap", "crash_in_a_swap", "crashes_in_a_swap", "power_cut_in_a_swap", "stop_in_a_swap")


class Stuck(Exception):
    """The job ended, or stood still, before the next fault was due."""


class Driver:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self.fleet, self.random = fleet, random.Random(seed)
        self.pods = range(math.prod(fleet.setup.workload.sizes[:-1]))
        self.faults: list[Fault] = []
        self.run = 1

    def play(self, plan: list[str]) -> list[str]:
        """Returns the faults that the job ended before."""
        left = list(plan)
        self.fleet.start(self.run)
        with contextlib.suppress(Stuck):
            for name in plan:
                self._wait_for(self._protected)
                time.sleep(self.random.uniform(0, 2))
                self._wait_for(self._protected)
                getattr(self, name)()
                left.pop(0)
            self._wait_for(lambda: False)
        return left

    def pause(self) -> None:
        machine = self.random.choice(self._seated())
        pids = self.fleet.pids(machine)
        self._note("pause", [machine])
        send(pids, signal.SIGSTOP)
        time.sleep(0.2)
        send(pids, signal.SIGCONT)

    def kill_worker(self) -> None:
        machine = self.random.choice([m for m in self._seated() if m["workers"]])
        self._note("kill-worker", [machine])
        send([self.random.choice(machine["workers"])["pid"]], signal.SIGKILL)
        self._settle()

    def kill(self) -> None:
        self._lose([self.random.choice(self._seated())], silently=False)

    def freeze(self) -> None:
        self._lose([self.random.choice(self._seated())], silently=True)

    def freeze_at_save(self) -> None:
        pod = self.random.choice(self.pods)
        self._wait_for_a_save(pod)
        self._lose([self.random.choice(self._seated(pod))], silently=True)

    def freeze_while_read(self) -> None:
        """Pods read each other's cells in every third superstep of the job."""
        due = self._superstep() // 3 * 3 + 3
        self._wait_for(lambda: self._superstep() >= due and self._protected())
        self.freeze()

    def lose_one_in_every_pod(self) -> None:
        victims = [self.random.choice(self._seated(pod)) for pod in self.pods]
        self._lose(victims, silently=self.random.random() < 0.5)

    def crashes_at_a_save(self) -> None:
        """Other pods are mostly in the middle of the save that one has just finished."""
        self._wait_for_a_save(self.random.choice(self.pods))
        self.lose_one_in_every_pod()

    def crashes_in_a_replay(self) -> None:
        """One in every pod, and again as soon as all are protected, caught up or not."""
        victims = [self.random.choice(self._seated(pod)) for pod in self.pods]
        before = {pod["id"]: pod["rollbacks"] for pod in self._pods()}
        self._note("crash", victims)
        for machine in victims:
            self.fleet.lose(machine, silently=False)
        gone = {machine["id"] for machine in victims}
        self._wait_for(
            lambda: all(p["protected"] and p["rollbacks"] > before[p["id"]] for p in self._pods())
            and all(len(self._seated(pod)) >= MACHINES_PER_POD for pod in self.pods)
            and not gone & {machine["id"] for machine in self._seated()}
        )
        self.lose_one_in_every_pod()

    def drain(self) -> None:
        self._begin_drain(self.random.choice(self._seated()))
        self._settle()

    def crash_in_a_drain(self) -> None:
        pod = self._any_pod()
        self._begin_drain(self.random.choice(pod))
        time.sleep(self.random.random() ** 3 * MOVE_SECONDS)
        self._lose([self.random.choice(pod)], silently=self.random.random() < 0.5)

    def crash_beside_a_repair(self) -> None:
        first, second = (
            self.random.choice(self._seated(p)) for p in self.random.sample(self.pods, 2)
        )
        self._crash_shortly_before(first)
        self._lose([second], silently=self.random.random() < 0.5)

    def crash_in_a_repair(self) -> None:
        """The second victim is a survivor, or the replacement."""
        first = self.random.choice(self._seated())
        self._crash_shortly_before(first)
        others = [machine for machine in self._seated(first["pod"]) if machine["id"] != first["id"]]
        self._lose([self.random.choice(others)], silently=self.random.random() < 0.5, beyond=True)

    def stop(self) -> None:
        self.faults.append(Fault("stop", EVERY_MACHINE, time.time(), beyond=True))
        self.fleet.stop(self.faults)
        with contextlib.suppress(Stuck):
            self._wait_for(lambda: False)
        self._resume()

    def lose_both_copies(self) -> None:
        self._lose(self.random.sample(self._any_pod(), 2), silently=True, beyond=True)

    def lose_pod(self) -> None:
        self._lose(self._any_pod(), silently=self.random.random() < 0.5, beyond=True)

    def power_cut(self) -> None:
        self.faults.append(Fault("power-cut", EVERY_MACHINE, time.time(), beyond=True))
        self._resume()

    def short_cut(self) -> None:
        fleet, side, seconds = self._network(), self._any_pod(), self.random.uniform(1, 3)
        self._note("cut", side, seconds=seconds)
        fleet.cut([machine["id"] for machine in side], one_way=False)
        time.sleep(seconds)
        fleet.heal(["cut"])
        self._settle()

    def long_cut(self, one_way: bool = False) -> None:
        side = self._any_pod()
        self._note("cut", side, seconds=PATIENCE_SECONDS, beyond=True)
        self._network().cut([machine["id"] for machine in side], one_way)
        with contextlib.suppress(Stuck):
            self._wait_for(lambda: False)
        self._resume()

    def one_way_cut(self) -> None:
        self.long_cut(one_way=True)

    def resume_on_both_sides(self) -> None:
        """After a power cut, two sides that each have enough machines try to go on alone."""
        fleet = self._network()
        self.faults.append(Fault("power-cut", EVERY_MACHINE, time.time(), beyond=True))
        fleet.end_run()
        self.run += 1
        names = self.random.sample(list(fleet.addresses), len(fleet.addresses))
        sides = names[::2], names[1::2]
        fleet.heal()
        fleet.cut(sides[0], one_way=False)
        for side in sides:
            fleet.start_side(self.run, side)
        time.sleep(2 * CUT_OFF_SECONDS)
        self.power_cut()

    def swap(self) -> None:
        with self._swap_begun(early=False):
            self._settle()

    def crash_in_a_swap(self, in_every_pod: bool = False) -> None:
        """The victim is the slow machine, one that stays, or the spare."""
        with self._swap_begun(early=self.random.random() < 0.4) as slow:
            victims = []
            for pod in self.pods if in_every_pod else [slow["pod"]]:
                names = seated_in(self.fleet.events("view", pod)[-1])
                names |= {slow["id"]} if pod == slow["pod"] else set()
                victims.append({"id": self.random.choice(sorted(names))})
            self._lose(victims, silently=self.random.random() < 0.6)

    def crashes_in_a_swap(self) -> None:
        self.crash_in_a_swap(in_every_pod=True)

    def power_cut_in_a_swap(self) -> None:
        with self._swap_begun(early=False):
            self.power_cut()

    def stop_in_a_swap(self) -> None:
        with self._swap_begun(early=self.random.random() < 0.5):
            self.stop()

    @contextlib.contextmanager
    def _swap_begun(self, early: bool) -> Iterator[dict[str, Any]]:
        """Slows a machine until a little after its swap shows. The save before that shows nowhere,
        so an `early` fault guesses its time. Each swap makes the next in its pod wait longer."""
        free = [machine for machine in self._seated() if not machine["keeper"]]
        swaps = {pod: len(self.fleet.events("slow", pod)) for pod in self.pods}
        slow = min(self.random.sample(free, len(free)), key=lambda m: swaps[m["pod"]])
        pod, since = slow["pod"], time.time()
        guess = since + self.random.uniform(*SWAP_DUE_SECONDS) if early else math.inf
        self._note("slow", [slow])
        with self._network().slowed(slow["id"]):
            self._wait_for(
                lambda: len(self.fleet.events("slow", pod)) > swaps[pod] or time.time() > guess
            )
            time.sleep(self.random.random() ** 3 * MOVE_SECONDS)
            yield slow

    def _begin_drain(self, machine: dict[str, Any]) -> None:
        self._note("drain", [machine])
        send([machine["pid"]], signal.SIGTERM)

    def _crash_shortly_before(self, machine: dict[str, Any]) -> None:
        self._note("crash", [machine])
        self.fleet.lose(machine, silently=False)
        time.sleep(self.random.uniform(0, 0.7) ** 2)

    def _lose(self, victims: list[dict[str, Any]], silently: bool, beyond: bool = False) -> None:
        self._note("crash", victims, beyond=beyond)
        for machine in victims:
            self.fleet.lose(machine, silently)
        self._settle()
        if beyond:
            with contextlib.suppress(Stuck):
                self._wait_for(self._protected)
            if not self.fleet.running():
                self._resume()

    def _resume(self) -> None:
        self.fleet.end_run()
        self.run += 1
        if self.fleet.setup.resizes:
            self.fleet.size = self.random.choice(self.fleet.sizes)
        self.fleet.start(self.run)

    def _settle(self) -> None:
        """Until the status has had time to show a fault, `protected` says nothing about it."""
        time.sleep(2.5)

    def _network(self) -> NamespaceFleet:
        assert isinstance(self.fleet, NamespaceFleet)
        return self.fleet

    def _note(self, kind: str, machines: list[dict[str, Any]], **more: Any) -> None:
        self.faults += [Fault(kind, machine["id"], time.time(), **more) for machine in machines]

    def _seated(self, pod: int | None = None) -> list[dict[str, Any]]:
        pods = self.pods if pod is None else [pod]
        return [machine for machine in self.fleet.machines() if machine["pod"] in pods]

    def _any_pod(self) -> list[dict[str, Any]]:
        return self._seated(self.random.choice(self.pods))

    def _pods(self) -> list[dict[str, Any]]:
        return [pod for status in self.fleet.statuses() for pod in status["pods"]]

    def _superstep(self) -> int:
        return max((status["superstep"] for status in self.fleet.statuses()), default=0)

    def _wait_for_a_save(self, pod: int) -> None:
        saves = len(self.fleet.events("save", pod))
        self._wait_for(lambda: len(self.fleet.events("save", pod)) > saves)

    def _protected(self) -> bool:
        return (
            any(status["state"] == "running" for status in self.fleet.statuses())
            and all(pod["protected"] and not pod["recovering"] for pod in self._pods())
            and all(len(self._seated(pod)) >= MACHINES_PER_POD for pod in self.pods)
        )

    def _wait_for(self, condition: Callable[[], bool]) -> None:
        reached, since = 0, time.monotonic()
        while not condition():
            if (superstep := self._superstep()) > reached:
                reached, since = superstep, time.monotonic()
            if not self.fleet.running() or time.monotonic() - since > PATIENCE_SECONDS:
                raise Stuck
            time.sleep(0.01)


def drive(
    setup: Setup, root: Path, plan: list[str], flags: list[str], cluster: bool = False
) -> History:
    """Plays the faults that `plan` names, in order, and leaves the records in `root`."""
    machines = math.prod(setup.workload.sizes[:-1]) * MACHINES_PER_POD
    flags = ["--cut-off-after", str(CUT_OFF_SECONDS), *flags]
    fleet = (NamespaceFleet if cluster else LocalFleet)(setup, root, machines, flags)
    root.mkdir(parents=True, exist_ok=True)
    with contextlib.closing(fleet), host.watched(root / "host.jsonl"):
        driver = Driver(fleet, setup.workload.seed)
        left = driver.play(plan)
    (root / "faults.json").write_text(json.dumps([dataclasses.asdict(f) for f in driver.faults]))
    if left:
        raise Stuck(f"the job ended or stood still before {left}; its records are in {root}")
    return load(root / "records", driver.faults)
