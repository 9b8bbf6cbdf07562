"""A fleet with cold links starts, loses a machine in every pod, stops, resumes and finishes."""

import contextlib
import statistics
import time

import pytest

from faults.counted_fleet import ETCD_CLIENTS, ETCD_PEERS, JOIN_HOSTS, CountedFleet
from faults.injuries import HALTED, polder
from faults.mixer import Mixer
from local_cluster import ROOT, program, run, wait_until

POD_OF_THE_TARGET = 64
ENVOYS = 3
MOST_PEERS = 150


def is_protected(status):
    return status["state"] == "running" and all(pod["protected"] for pod in status["pods"])


def seated(status, pod):
    return {int(machine["id"][1:]) for machine in status["machines"] if machine["pod"] == pod}


def keepers_of(fleet):
    """A late join host founds nothing, so they are known by their members' traffic."""
    return {machine for pair in fleet.dialled(ETCD_PEERS) for machine in pair}


def check_callers(fleet):
    callers = {caller for caller, _ in fleet.dialled(ETCD_CLIENTS)}
    assert callers <= keepers_of(fleet) | set(JOIN_HOSTS)


def live_through_faults(fleet, options, command, reached, loses_root=False):
    """Calls `reached` with each stage. Returns the resumed run's root, and the output before it."""
    fleet.start(
        [number for number in fleet.numbers if number not in fleet.agents], options, command
    )
    root = fleet.root()
    status = root.wait_for(lambda s: is_protected(s) and s["superstep"] > 0, "the start")
    reached("start", status)

    victims = {statistics.median_high(seated(status, pod["id"])) for pod in status["pods"]}
    if loses_root:
        victims = victims - seated(status, 0) | {fleet.number_of(root)}
    for victim in victims:
        fleet.freeze(victim)
    root = fleet.root(view=1)
    status = root.wait_for(
        lambda s: is_protected(s) and not any(victims & seated(s, p["id"]) for p in s["pods"]),
        "the repair",
    )
    reached("crashes", status)
    assert {pod["rollbacks"] for pod in status["pods"]} == {1}

    survivors = [number for number in fleet.numbers if number not in victims]
    assert polder("stop", root).status == 0
    assert {fleet.agents[number].finish().status for number in survivors} == {HALTED}
    saved = root.status()["saved"]
    reached("stop", status)

    fleet.start(survivors, options, command)
    next_root = fleet.root()
    status = next_root.wait_for(is_protected, "the resume")
    assert status["resumed_from"] == saved > 0
    reached("resume", status)
    return next_root, root.stdout


def are_behind_envoys(fleet, blocks):
    """Over a few messages of each, while no job runs that would need other links."""
    envoys = {one: set(block[:ENVOYS]) for block in blocks for one in block[ENVOYS:]}
    fleet.forget()
    wait_until(lambda: min(map(fleet.messages().__getitem__, envoys)) >= 8, "messages")
    peers = fleet.peers()
    return all(peers[one] == envoys[one] for one in envoys)


@pytest.mark.long
def test_only_keepers_call_etcd_and_only_envoys_call_keepers(as_root, start_job, tmp_path):
    mixer = Mixer(tmp_path / "mixer", "2x8")
    with contextlib.closing(CountedFleet(start_job, tmp_path, 2, 8, cold_ms=100)) as fleet:
        options = "--dead-after 3 --cut-off-after 300"
        fleet.start(range(fleet.machines - 1), options, mixer.command)
        wait_until(lambda: fleet.dialled(ETCD_CLIENTS), "a store")
        # The join hosts have traded places with the last three of block 0.
        blocks = [14, 10, 4, 6, 8], [12, 3, 5, 7, 9, 11, 13]
        wait_until(lambda: are_behind_envoys(fleet, blocks), "the links to settle")

        def check(stage, _):
            check_callers(fleet)
            if stage == "stop":
                fleet.forget()
            else:
                wait_until(lambda: len(keepers_of(fleet)) >= len(JOIN_HOSTS), "three keepers")

        root, earlier = live_through_faults(fleet, options, mixer.command, check)
        mixer.finish(root, earlier, epochs_to_go=30)


def test_a_forecast_on_pods_of_64(as_root, request, start_job, tmp_path, record_figure):
    pods = request.config.getoption("--fleet") // POD_OF_THE_TARGET or pytest.skip("needs --fleet")
    side = 32 * round((pods * POD_OF_THE_TARGET) ** 0.5)  # each save of each seat has a copy of it
    land = tmp_path / "coast"
    assert run(ROOT / "bench/coast.py", land, "--cells", side, "--duration", 120).status == 0
    flood = [program("polder-flood"), land / "scenario.toml", "--out"]
    calm = start_job("--shape 4 --protect off", *flood, tmp_path / "calm").finish().digest

    fleet = CountedFleet(start_job, tmp_path, pods, POD_OF_THE_TARGET, cold_ms=1000)
    began, used = time.monotonic(), dict.fromkeys(JOIN_HOSTS, 0.0)

    def record(stage, _):
        nonlocal began, used
        record_figure(f"{stage}: seconds", time.monotonic() - began)
        now = {n: 0.0 if stage == "stop" else fleet.processor_seconds(n) for n in JOIN_HOSTS}
        if stage != "stop":
            most = max(now[n] - used[n] for n in JOIN_HOSTS)
            record_figure(f"{stage}: most CPU seconds of a keeper", most)
        peers, messages = fleet.peers(), fleet.messages()
        for name, numbers in (("a keeper", JOIN_HOSTS), ("another", fleet.numbers[3:])):
            record_figure(f"{stage}: most peers of {name}", max(len(peers[n]) for n in numbers))
            record_figure(f"{stage}: most messages of {name}", max(messages[n] for n in numbers))
        assert max(map(len, peers.values())) <= MOST_PEERS
        check_callers(fleet)
        fleet.forget()
        began, used = time.monotonic(), now

    with contextlib.closing(fleet):
        options = "--overload 4 --dead-after 10 --replace-slow off"
        root, _ = live_through_faults(
            fleet, options, [*flood, tmp_path / "out"], record, loses_root=True
        )
        assert root.finish().digest == calm
