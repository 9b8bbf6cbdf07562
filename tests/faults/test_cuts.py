"""Cuts between agents in the cluster form, each on a host of its own in a private network."""

import os
import re
import shutil
import signal
import time

import pytest

from faults.injuries import HALTED, corrupt, rollbacks, wait_for_halt, wait_until_whole, worker_pids
from faults.mixer import Mixer
from local_cluster import program, run, wait_until


class Cluster:
    """Two pods of three machines. The first three hosts found the run, and so they are pod 0."""

    def __init__(self, network, start_job, folder, options, *mixer_options):
        self.hosts = network.add_hosts(6)
        self.pods = [self.hosts[:3], self.hosts[3:]]
        self.mixer = Mixer(folder / "mixer", "2x3", *mixer_options)
        self.key = folder / "key"
        self._start_job, self._folder, self._options = start_job, folder, options
        self._output = []
        assert run(program("polder"), "keygen", self.key).status == 0

    def start(self, hosts, join=None, key=None):
        founders = ",".join(host.address for host in join or self.hosts[:3])
        options = f"--shape 2x3 --machines 6 --join {founders} --key {key or self.key}"
        agents = [
            self._start_job(
                f"{options} {self._options} --name {host.address}",
                *self.mixer.command,
                directory=self._folder / host.address,
                prefix=host.prefix,
            )
            for host in hosts
        ]
        self._output += agents
        return agents

    def finish(self, agents, printer_lost=False):
        status = agents[0].wait_for(lambda status: status["state"] == "running")
        self.mixer.release(status["superstep"])
        assert [agent.finish().status for agent in agents] == [0] * len(agents)
        output = "".join(agent.stdout for agent in self._output)
        self.mixer.check_output(output, printer_lost)


@pytest.fixture
def make_cluster(network, start_job, tmp_path):
    return lambda *options: Cluster(network, start_job, tmp_path, *options)


def wait_until_saved(agents, superstep=10):
    def is_saved(status):
        return status["saved"] >= superstep and all(pod["protected"] for pod in status["pods"])

    return [agent.wait_for(is_saved, "a job save") for agent in agents][0]


def test_a_short_cut_is_waited_out_within_the_log_budget(make_cluster, network):
    budget, burst = 1 << 20, 1 << 18
    cluster = make_cluster(f"--log-budget {budget} --crash-every 1e6", "--burst-cells", burst // 8)
    agents = cluster.start(cluster.hosts)
    agents[0].wait_for_superstep(10)
    logs: list[int] = []

    def watch_logs(seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            machines = [machine for agent in agents for machine in agent.status()["machines"]]
            logs.extend(machine.get("log_bytes", 0) for machine in machines)

    watch_logs(1)
    network.cut(*cluster.pods)
    watch_logs(4)
    network.heal()
    watch_logs(1)
    cluster.finish(agents)
    assert rollbacks(agents[0].status()) == [0, 0]
    # A superstep also logs the 64 KiB tile that it publishes, in each of its two rounds.
    assert 0 < max(logs) <= budget + burst + (160 << 10)


@pytest.mark.parametrize("way", ["both", "to pod 0", "to pod 1"])
def test_a_long_cut_halts_both_sides_at_the_last_job_save(make_cluster, network, way):
    cluster = make_cluster("--save-every job=10 --cut-off-after 5")
    agents = cluster.start(cluster.hosts)
    before = wait_until_saved(agents)["saved"]
    if way != "to pod 1":
        network.drop(cluster.pods[1], cluster.pods[0])
    if way != "to pod 0":
        network.drop(cluster.pods[0], cluster.pods[1])
    saved = [wait_for_halt(agent) for agent in agents]
    assert min(saved) >= 10 and max(saved) >= before

    network.heal()
    agents = cluster.start(cluster.hosts)
    cluster.finish(agents)
    assert agents[0].status()["resumed_from"] in (
        max(saved),
        max(saved) + 10,
    )  # if that was written


def expect_a_halt_that_names(culprit, agents):
    results = [agent.finish() for agent in agents]
    assert [result.status for result in results] == [HALTED] * len(agents)
    assert any(culprit in result.stderr.splitlines()[-1] for result in results)


def test_a_link_that_loses_large_packets_halts_an_unprotected_job(make_cluster, network):
    cluster = make_cluster("--protect off --cut-off-after 5", "--burst-cells", 1 << 14)
    agents = cluster.start(cluster.hosts)
    agents[0].wait_for_superstep(10)
    network.drop(cluster.pods[1], cluster.hosts[1:2], "meta length > 1400")
    expect_a_halt_that_names(cluster.hosts[1].address, agents)


def wait_until_it_has_given_way(host, onlooker):
    def goes_on_without_it(status):
        seated = [machine["id"] for machine in status["machines"] if machine["pod"] is not None]
        return len(seated) == 6 and host.address not in seated and sum(rollbacks(status)) > 0

    status = onlooker.wait_for(goes_on_without_it, "the spare to take its seat")
    onlooker.wait_for_superstep(status["superstep"] + 10)


@pytest.mark.parametrize("bad", [0, 1, 3, 5])
def test_a_host_that_large_packets_miss_gives_way(make_cluster, network, bad):
    cluster = make_cluster("--save-every job=10 --cut-off-after 5", "--burst-cells", 1 << 14)
    agents = cluster.start(cluster.hosts)
    wait_until_saved(agents)
    spare = network.add_hosts(1)
    agents += cluster.start(spare)
    agents[-1].wait_for(lambda status: status["state"] == "running")
    network.drop(cluster.hosts + spare, [cluster.hosts[bad]], "meta length > 1400")
    agents.pop(bad)
    wait_until_it_has_given_way(cluster.hosts[bad], agents[0])
    cluster.finish(agents, printer_lost=bad == 0)


@pytest.mark.parametrize("stays, goes", [(0, 2), (3, 4), (4, 5), (0, 3), (1, 5)])
def test_of_two_hosts_with_a_dead_link_one_gives_way(make_cluster, network, stays, goes):
    cluster = make_cluster("--save-every job=10 --cut-off-after 5", "--burst-cells", 1 << 14)
    agents = cluster.start(cluster.hosts)
    wait_until_saved(agents)
    agents += cluster.start(network.add_hosts(1))
    agents[-1].wait_for(lambda status: status["state"] == "running")
    network.cut([cluster.hosts[stays]], [cluster.hosts[goes]])
    agents.pop(goes)
    wait_until_it_has_given_way(cluster.hosts[goes], agents[0])
    cluster.finish(agents)


def test_a_new_input_that_cannot_reach_the_store_halts_the_job(make_cluster, network, tmp_path):
    module, cut = tmp_path / "late.py", tmp_path / "cut"
    module.write_text("RATE = 7")
    cluster = make_cluster("--save-every job=10 --cut-off-after 5")
    reader = f"until [ -e {cut} ]; do sleep 0.1; done; read line < {module}; :"
    on_one_host = f"ip address | grep -q {cluster.hosts[4].address}/"
    script = f'({on_one_host} || exit; {reader}) & exec "$@"'
    cluster.mixer.command = ["bash", "-c", script, "bash", *cluster.mixer.command]
    agents = cluster.start(cluster.hosts)
    wait_until_saved(agents)
    network.drop(cluster.hosts, cluster.pods[0], "tcp dport 7401-7403")
    cut.touch()
    expect_a_halt_that_names("control store of a new input", agents)


def test_a_worker_may_take_far_longer_than_the_cut_off_time(start_mixer):
    mixer, job = start_mixer("2x3", "--cut-off-after 3")
    worker = worker_pids(wait_until_whole(job), 1)[1]
    os.kill(worker, signal.SIGSTOP)
    time.sleep(8)
    os.kill(worker, signal.SIGCONT)
    mixer.finish(job)
    assert rollbacks(job.status()) == [0, 0]


def test_a_long_cut_loses_no_save_that_counted_in_memory(make_cluster, network):
    cluster = make_cluster("--cut-off-after 5 --crash-every 1")
    agents = cluster.start(cluster.hosts)
    status = agents[0].wait_for(lambda now: now["saved_in_memory"] > now["saved"] > 0)
    network.cut(*cluster.pods)
    for agent in agents:
        wait_for_halt(agent)

    network.heal()
    agents = cluster.start(cluster.hosts)
    cluster.finish(agents)
    assert agents[0].status()["resumed_from"] >= status["saved_in_memory"]


def test_a_halt_for_a_cut_names_no_save_that_it_could_not_write(make_cluster, network):
    cluster = make_cluster("--cut-off-after 5 --crash-every 1")
    agents = cluster.start(cluster.hosts)
    agents[0].wait_for(lambda now: now["saved_in_memory"] > now["saved"] > 0)
    network.cut(*cluster.pods)
    for agent in agents[:3]:
        (agent.directory / "saves").rename(agent.directory / "kept")
        (agent.directory / "saves").touch()
    for agent in agents[:3]:
        result = agent.finish()
        assert result.status == HALTED and "resumes from the job save" in result.stderr
        # The cut may have met a save that had reached this disk, and did not count there yet.
        for named in re.findall(r"superstep (\d+) or later", result.stderr):
            assert len(list(agent.directory.glob(f"*/*-superstep-{named}-*"))) == 3


def test_two_sides_of_a_cut_never_both_resume(make_cluster, network):
    """Each side has every piece of the job save, and gets fresh machines to fill its gaps."""
    cluster = make_cluster("--save-every job=10 --cut-off-after 5")
    agents = cluster.start(cluster.hosts)
    wait_until_saved(agents)
    sides = [pod + network.add_hosts(3) for pod in cluster.pods]
    network.cut(*sides)
    assert [agent.finish().status for agent in agents] == [HALTED] * 6

    for agent in [agent for side in sides for agent in cluster.start(side, join=side[:3])]:
        result = agent.finish()
        assert result.status == 2 and "--without-majority" in result.stderr
    network.heal()
    cluster.finish(cluster.start(cluster.hosts))


def test_one_machine_that_is_cut_off_is_replaced(make_cluster, network):
    cluster = make_cluster("--save-every job=10")
    agents = cluster.start(cluster.hosts)
    wait_until_saved(agents)
    network.cut(cluster.hosts[4:5], cluster.hosts[:4] + cluster.hosts[5:])
    status = agents[0].wait_for(lambda status: rollbacks(status) == [0, 1])
    agents[0].wait_for_superstep(status["superstep"] + 5)
    network.heal()
    agents[0].wait_for(lambda status: len(status["machines"]) == 6, "it to get ranks again")
    cluster.finish(agents)
    assert rollbacks(agents[0].status()) == [0, 1]


def test_a_rack_that_is_cut_off_does_not_claim_that_the_job_has_halted(make_cluster, network):
    cluster = make_cluster("--save-every job=10 --cut-off-after 6")
    agents = cluster.start(cluster.hosts)
    wait_until_saved(agents)
    network.cut(cluster.hosts[2::3], cluster.hosts[:2] + cluster.hosts[3:5])
    for agent in agents[2::3]:
        result = agent.finish()
        assert result.status == 69 or "only if they have halted too" in result.stderr


def test_a_host_that_is_evicted_during_its_stop_does_not_exit_with_0(make_cluster, network):
    cluster = make_cluster("--save-every job=10")
    agents = cluster.start(cluster.hosts)
    wait_until_saved(agents)
    network.cut(cluster.hosts[4:5], cluster.hosts[:4] + cluster.hosts[5:])
    agents[0].wait_for(lambda status: rollbacks(status) == [0, 1])
    agents[4].launcher.send_signal(signal.SIGUSR1)
    network.heal()
    assert agents[4].finish().status in (69, HALTED)


@pytest.mark.parametrize("disk", ["old", "empty", "corrupt"])
def test_a_machine_returns_with_a_bad_disk(make_cluster, disk):
    cluster = make_cluster("--save-every job=10")
    agents = cluster.start(cluster.hosts)
    saved = wait_until_saved(agents)["saved"]
    lost = agents.pop(4)
    lost.kill()
    if disk == "old":
        wait_until_saved(agents, saved + 20)
    elif disk == "empty":
        shutil.rmtree(lost.directory)
    else:
        corrupt(lost.directory)
    agents[0].wait_for(lambda status: rollbacks(status) == [0, 1])
    agents += cluster.start(cluster.hosts[4:5])
    agents[-1].wait_for(lambda status: any(m["workers"] for m in status["machines"]), "a seat")

    # What it holds now must be good for a resume.
    wait_until_saved(agents)
    agents[0].launcher.send_signal(signal.SIGINT)
    assert [agent.finish().status for agent in agents] == [HALTED] * 6
    cluster.finish(cluster.start(cluster.hosts))


def test_a_machine_with_a_wrong_key_gets_nowhere(make_cluster, network, tmp_path):
    cluster = make_cluster("")
    agents = cluster.start(cluster.hosts)
    agents[0].wait_for_superstep(2)
    run(program("polder"), "keygen", tmp_path / "other")
    (stranger,) = cluster.start(network.add_hosts(1), key=tmp_path / "other")
    result = stranger.finish()
    assert result.status == 2 and "key" in result.stderr.splitlines()[-1]
    wait_until(lambda: not stranger.processes(), "it to leave nothing behind")
    cluster.finish(agents)
    assert rollbacks(agents[0].status()) == [0, 0]


def test_a_machine_with_a_slow_link_gives_way_to_a_spare(make_cluster, network):
    cluster = make_cluster("--dead-after 5", "--burst-cells", 1 << 12)
    agents = cluster.start(cluster.hosts)
    agents[0].wait_for_superstep(5)
    agents += cluster.start(network.add_hosts(1))
    queue = [*cluster.hosts[4].prefix, "tc", "qdisc"]
    assert run(*queue, *"add dev eth0 root tbf rate 2mbit burst 4kb latency 1s".split()).status == 0
    agents[4].wait_for(lambda now: any(machine.get("kept_out") for machine in now["machines"]))
    assert run(*queue, *"del dev eth0 root".split()).status == 0
    cluster.finish(agents)
