"""One forecast through crashes, pauses and bad machines. README.md has the full campaign."""

import collections
import contextlib
import json
import random
import shutil
import threading
import time

import pytest

from faults.injuries import pause
from local_cluster import PATIENCE_SECONDS, ROOT, SANITIZER, program, run, wait_until

PODS, SEATS, SPARES = 2, 4, 3
LONGEST_AILMENT_SECONDS = 25


class Fleet:
    """Machines on hosts of their own, with their folders in one, so that one status shows all."""

    def __init__(self, network, start_job, folder, command):
        self.network, self.folder = network, folder / "job"
        self.hosts = network.add_hosts(PODS * SEATS + SPARES)
        self.folder.mkdir()
        self._start_job, self._command, key = start_job, command, folder / "key"
        assert run(program("polder"), "keygen", key).status == 0
        join = ",".join(host.address for host in self.hosts[:3])
        self._options = (
            f"--shape {PODS}x{SEATS} --machines {PODS * SEATS} --join {join} --key {key}"
            " --dead-after 3 --page off"
        )
        self.agents, self.all_agents, self.lost_events = {}, [], []
        for number in range(len(self.hosts)):
            self.start(number, stands_by=number >= PODS * SEATS)

    def start(self, number, stands_by):
        self.agents[number] = self._start_job(
            f"{self._options} --name m{number}" + " --standby" * stands_by,
            *self._command,
            directory=self.folder / f"m{number}",
            prefix=self.hosts[number].prefix,
            env={
                "LD_PRELOAD": f"{program('libheld_syncs.so')} {SANITIZER or ''}",
                "HELD_SYNCS_WHILE": str(self.folder.with_name(f"disk{number}")),
            },
        )
        self.all_agents.append(self.agents[number])

    def others(self, number):
        return [host for host in self.hosts if host is not self.hosts[number]]

    def status(self):
        command = [program("polder"), "status", "--json", "--dir", self.folder]
        return json.loads(wait_until(lambda: run(*command).stdout, "a status"))

    def seated(self, status=None):
        """The pods of the machines, by their numbers."""
        machines = (status or self.status())["machines"]
        return {int(m["id"][1:]): m["pod"] for m in machines if m["pod"] is not None}

    def has_ended(self):
        return any(agent.launcher.poll() is not None for agent in list(self.agents.values()))

    def wait_until_whole(self, fraction_done):
        """Returns its status then, or None if it has ended."""

        def probe():
            if self.has_ended():
                return [None]
            status = self.status()
            is_whole = (
                status["state"] == "running"
                and all(pod["protected"] for pod in status["pods"])
                and status["progress"]
                and status["progress"]["now"] >= fraction_done * status["progress"]["end"]
            )
            return [status] if is_whole else None

        return wait_until(probe, "every pod to be protected")[0]

    def events(self):
        return self.lost_events + [e for agent in self.agents.values() for e in agent.events()]

    def wait_for_a_view(self, pod, seconds, meanwhile=lambda: time.sleep(0.2)):
        """For one after that which this entry of a status names."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline and not self.has_ended():
            if self.status()["pods"][pod["id"]]["view"] > pod["view"]:
                return
            meanwhile()


def crash(fleet, number, pod):
    """It closes no connection, and comes back with an empty disk."""
    fleet.network.cut([fleet.hosts[number]], fleet.others(number))
    agent = fleet.agents.pop(number)
    agent.kill()
    fleet.lost_events += agent.events()
    shutil.rmtree(agent.directory)
    fleet.wait_for_a_view(pod, PATIENCE_SECONDS)
    fleet.network.heal()
    if not fleet.has_ended():
        fleet.start(number, stands_by=True)


def slow_core(fleet, number, pod):
    def run_for_a_tenth():
        for _ in range(5):
            time.sleep(0.02)
            pause([{"pid": fleet.agents[number].launcher.pid}], 0.18)

    fleet.wait_for_a_view(pod, LONGEST_AILMENT_SECONDS, run_for_a_tenth)


def lossy_cable(fleet, number, pod):
    fleet.network.cut([fleet.hosts[number]], fleet.others(number), "numgen random mod 100 < 30")
    fleet.wait_for_a_view(pod, LONGEST_AILMENT_SECONDS)
    fleet.network.heal()


def dead_link(fleet, number, pod):
    mates = [n for n, its in fleet.seated().items() if its == pod["id"] and n != number]
    fleet.network.cut([fleet.hosts[number]], [fleet.hosts[mate] for mate in mates[:1]])
    fleet.wait_for_a_view(pod, LONGEST_AILMENT_SECONDS)
    fleet.network.heal()


def hung_disk(fleet, number, pod):
    marker = fleet.folder.with_name(f"disk{number}")
    marker.touch()
    fleet.wait_for_a_view(pod, LONGEST_AILMENT_SECONDS)
    marker.unlink()


AILMENTS = [slow_core, lossy_cable, dead_link, hung_disk]


@contextlib.contextmanager
def pauses(fleet, chance):
    """Of 200 ms, about once a second."""
    is_over = threading.Event()

    def keep_pausing():
        while not is_over.wait(chance.uniform(0.3, 1.3)):
            agent = chance.choice(list(fleet.agents.values()))
            pause([{"pid": agent.launcher.pid}], 0.2)

    thread = threading.Thread(target=keep_pausing)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def files_in(folder):
    paths = (path for path in folder.rglob("*") if path.is_file())
    return {p.relative_to(folder): p.read_bytes() for p in paths if not p.name.startswith(".progr")}


@pytest.mark.long
def test_a_forecast_through_crashes_and_bad_machines_has_its_calm_files(
    network, start_job, tmp_path, pytestconfig, record_figure
):
    plan = pytestconfig.getoption("--forecast-soak") or pytest.skip("needs --forecast-soak")
    crashes, ailments, seed = plan
    chance = random.Random(seed)
    chance.shuffle(kinds := list(AILMENTS))
    faults = [crash] * crashes + [kinds[number % len(kinds)] for number in range(ailments)]
    chance.shuffle(faults)
    coast = [ROOT / "bench/coast.py", tmp_path / "coast", "--cells", 256, "--frames", 6]
    assert run(*coast, "--duration", 300 * crashes + 1500 * ailments).status == 0
    forecast = [program("polder-flood"), tmp_path / "coast/scenario.toml", "--out"]

    fleet = Fleet(network, start_job, tmp_path, [*forecast, tmp_path / "results"])
    met = collections.Counter()
    with pauses(fleet, random.Random(seed)):
        for number, fault in enumerate(faults):
            if not (status := fleet.wait_until_whole(0.8 * number / len(faults))):
                break
            victim, pod = chance.choice(sorted(fleet.seated(status).items()))
            fault(fleet, victim, status["pods"][pod])
            met[fault.__name__] += 1
        wait_until(fleet.has_ended, "its end", PATIENCE_SECONDS * len(faults))

    def digests():
        lines = (line for agent in fleet.all_agents for line in agent.stdout.splitlines())
        return {line for line in lines if line.startswith("digest ")}

    wait_until(lambda: fleet.status()["state"] != "running", "its last word")
    noted = collections.Counter(event["kind"] for event in fleet.events())
    for name, count in {**met, **{kind: noted[kind] for kind in ("slow", "rollback")}}.items():
        record_figure(name, count)
    assert (fleet.status()["state"], noted["halt"]) == ("finished", 0) and met
    calm = run(*forecast, tmp_path / "calm", seconds=PATIENCE_SECONDS * len(faults))
    assert wait_until(digests, "its digest") == {f"digest {calm.digest}"}
    assert files_in(tmp_path / "results") == files_in(tmp_path / "calm")
    for agent in fleet.agents.values():
        agent.kill()  # a spare that came back too late would wait for another run
