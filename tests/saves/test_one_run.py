"""The same rules for agents in the cluster form, each on a host of its own."""

import os
import shutil
import signal

import pytest

from faults.namespaces import Network
from local_cluster import SANITIZER, program, run, wait_until
from scripted import PYTHON_ENV, script

HALTED = 75


class Fleet:
    def __init__(self, network, start_job, folder):
        self.network, self.hosts = network, network.add_hosts(7)
        self.options, self.founders = "", 3
        self.agents, self.own_options = {}, {}
        self.command = [program("ticker"), folder / "gate"]
        self._start_job, self._folder = start_job, folder
        assert run(program("polder"), "keygen", folder / "key").status == 0

    def start(self, numbers, more="", env=None):
        join = ",".join(host.address for host in self.hosts[: self.founders])
        for number in numbers:
            options = f"{self.options} {self.own_options.get(number, '')} {more}"
            self.agents[number] = self._start_job(
                f"{options} --join {join} --key {self._folder}/key --name h{number}",
                *self.command,
                directory=self._folder / f"h{number}",
                prefix=self.hosts[number].prefix,
                env=env,
            )
        return [self.agents[number] for number in numbers]

    def cut(self, side):
        near = [self.hosts[number] for number in side]
        self.network.cut(near, [host for host in self.hosts if host not in near])

    def stop(self, numbers):
        agents = [self.agents[number] for number in numbers]
        assert run(program("polder"), "stop", "--dir", agents[-1].directory).status == 0
        assert [agent.finish().status for agent in agents] == [HALTED] * len(agents)
        return agents[-1].status()["saved"]

    def replace_the_join_hosts(self):
        """Hosts 3 to 5 take over the job, one by one."""
        self.start(range(3))[0].wait_for_superstep(1)
        for number in range(3):
            heir = self.start([3 + number])[0]
            wait_until(lambda: (heir.directory / "record").exists() or heir.status(), "the spare")
            self.agents[number].launcher.terminate()
            assert self.agents[number].finish().status == 0
            heir.wait_for(is_protected)


@pytest.fixture
def fleet(start_job, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root can make network namespaces")
    with Network() as network:
        yield Fleet(network, start_job, tmp_path)


def is_protected(status):
    return status["state"] == "running" and status["pods"] and status["pods"][0]["protected"]


def test_blank_spares_know_of_the_job_and_wait_for_its_disks(fleet):
    fleet.options = "--shape 3 --machines 3 --save-every job=2"
    fleet.replace_the_join_hosts()
    for number in range(3):
        shutil.rmtree(fleet.agents[number].directory)
    for spare in fleet.start(range(3)):
        spare.wait_for(lambda status: status["saved"] > 0)
    saved = fleet.stop(range(6))

    early = fleet.start(range(3), "--cut-off-after 4")
    for agent in early:
        result = agent.finish(60)
        assert result.status == 2 and f"superstep {saved}" in result.stderr and not result.stdout
    waiting = fleet.start(range(3), "--cut-off-after 4 --resume-attempts 100")
    wait_until(lambda: "Resuming" in waiting[0].stderr, "an attempt to fail")
    fleet.start(range(3, 6), "--cut-off-after 4 --resume-attempts 100")
    assert waiting[0].wait_for(lambda status: status["resumed_from"])["resumed_from"] == saved


def test_blank_join_hosts_wait_for_the_saved_hosts_that_have_called(fleet):
    fleet.options = "--shape 3 --machines 3 --save-every job=2"
    fleet.replace_the_join_hosts()
    saved = fleet.stop(range(3, 6))
    for number in range(3):
        shutil.rmtree(fleet.agents[number].directory)

    for number in (3, 4):  # or the saved hosts would resume among themselves
        fleet.network.cut([fleet.hosts[number]], fleet.hosts[number + 1 : 6])
    callers = fleet.start([0, 3, 4, 5])[1:]
    for caller in callers:
        wait_until(lambda: f"but {fleet.hosts[1].address}:" in caller.stderr, "the first's answer")
        caller.launcher.send_signal(signal.SIGSTOP)
    fleet.network.heal()
    blank = fleet.start([1, 2])[0]
    blank.wait_for(lambda status: any(machine["keeper"] for machine in status["machines"]))
    for caller in callers:
        caller.launcher.send_signal(signal.SIGCONT)
    assert blank.wait_for_superstep(1)["resumed_from"] == saved


def test_blank_join_hosts_that_come_late_join_the_resume(fleet):
    fleet.options = "--shape 3 --machines 3 --save-every job=2"
    fleet.replace_the_join_hosts()
    saved = fleet.stop(range(3, 6))
    for number in range(3):
        shutil.rmtree(fleet.agents[number].directory)
    agents = fleet.start([0, 3, 4, 5])
    wait_until(lambda: any(agent.stdout for agent in agents), "the resume")
    for agent in agents + fleet.start([1, 2]):
        assert agent.wait_for(lambda status: status["saved"] > saved)["resumed_from"] == saved


def test_no_save_counts_in_an_archive_that_one_host_has_not_mounted(fleet, tmp_path):
    fleet.options = "--shape 3 --machines 3 --cut-off-after 5 --save-every job=2"
    fleet.own_options = {number: f"--archive {tmp_path}/archive" for number in range(2)}
    fleet.own_options[2] = f"--archive {tmp_path}/mount-point"
    agents = fleet.start(range(3))
    for agent in agents:
        result = agent.finish()
        assert result.status == HALTED and "has that folder mounted" in result.stderr
        assert not [event for event in agent.events() if event["kind"] == "job_save"]

    fleet.own_options[2] = fleet.own_options[0]
    for agent in fleet.start(range(3)):
        agent.wait_for_superstep(1)
    saved = fleet.stop(range(3))
    for agent in agents:
        shutil.rmtree(agent.directory)
    assert fleet.start(range(3))[0].wait_for_superstep(1)["resumed_from"] == saved


def test_a_halt_before_the_start_names_the_save_and_keeps_start_over(fleet):
    fleet.options = "--shape 4 --machines 4 --cut-off-after 4"
    fleet.start(range(4))[0].wait_for_superstep(1)
    saved = fleet.stop(range(4))
    for agent in fleet.start(range(2)):  # half of the voters
        assert f"job save at superstep {saved}" in agent.finish().stderr

    anew = "--start-over --resume-attempts 100"
    early = fleet.start(range(3), anew)
    wait_until(lambda: all("Resuming" in agent.stderr for agent in early), "an attempt to fail")
    fleet.start([3], anew)
    assert early[0].wait_for_superstep(1)["resumed_from"] is None


def test_a_stop_claims_nothing_of_a_side_that_may_resume_by_itself(fleet):
    fleet.options = "--shape 2x3 --machines 6 --cut-off-after 5 --resume-attempts 1"
    agents = fleet.start(range(6))
    for agent in agents:
        agent.wait_for(lambda status: is_protected(status) and status["superstep"] > 0)
    fleet.cut(range(3))  # the first pod, which keeps the store
    stop = run(program("polder"), "stop", "--dir", agents[1].directory)
    assert stop.status == 69 and "may be running" in stop.stderr


def test_nor_does_one_in_a_pod_that_a_cut_has_split(fleet):
    """Which halt comes first there is a race."""
    fleet.options = "--shape 5 --machines 5 --cut-off-after 5 --save-every job=2"
    agents = fleet.start(range(5), "--resume-attempts 1")
    for agent in agents:
        agent.wait_for(lambda status: is_protected(status) and status["saved"] > 0)
    fleet.cut([1, 2])  # two keepers, which lack the copies of some seats
    stop = run(program("polder"), "stop", "--dir", agents[2].directory)
    assert stop.status == 69 and "may be running" in stop.stderr


@pytest.mark.parametrize(
    "racks",
    [
        pytest.param("", id="in other domains"),
        pytest.param("abcbc", id="in the missing voters' domains"),
    ],
)
def test_spares_begin_no_second_job_beside_a_voter_of_the_first_moment(fleet, tmp_path, racks):
    fleet.own_options = {number: f"--domain {rack}" for number, rack in enumerate(racks)}
    fleet.options, fleet.founders = "--shape 3 --machines 3", 5
    (tmp_path / "hung").touch()
    unconfirmed = {
        "LD_PRELOAD": f"{program('libheld_syncs.so')} {SANITIZER or ''}",
        "HELD_SYNCS_WHILE": str(tmp_path / "hung"),
        "HELD_SYNCS_OF": "/h2/record",
    }
    voter = fleet.start(range(3), env=unconfirmed)[0]
    wait_until((voter.directory / "record").exists, "the first record")
    fleet.cut([1, 2])
    voter.kill()
    agents = fleet.start([0, 3, 4], "--cut-off-after 4")
    wait_until(lambda: any(one.stdout or one.launcher.poll() for one in agents), "the outcome")
    assert not any(agent.stdout for agent in agents)
    for agent in agents:
        result = agent.finish()
        assert result.status == 2 and "--without-majority" in result.stderr


def test_a_side_that_has_lost_most_voters_stands_still(fleet):
    fleet.options, fleet.founders = "--shape 5 --machines 5 --cut-off-after 5 --save-every job=2", 5
    agents = fleet.start(range(5))
    for agent in agents:
        agent.wait_for(lambda status: is_protected(status) and status["saved"] > 0)
    [view] = [event for agent in agents for event in agent.events() if event["kind"] == "view"][-1:]
    ring = [int(name[1:]) for name in view["text"].split("runs on ")[1].split(", ")]
    fleet.cut([ring[0], ring[2]])  # two keepers, which have a copy of every seat
    assert agents[ring[0]].finish(60).status == HALTED


def test_spares_beyond_a_cut_leave_a_stopped_job_in_its_archive(fleet, tmp_path):
    fleet.options = "--shape 3 --machines 3 --cut-off-after 4 --save-every job=2"
    fleet.options += f" --resume-attempts 100 --archive {tmp_path}/archive"
    fleet.replace_the_join_hosts()
    seated = [fleet.agents[number] for number in range(3, 6)]
    spares = fleet.start(range(3), "--standby")
    for agent in seated + spares:
        agent.wait_for(lambda status: status["saved"] > 0)
    fleet.cut(range(3))
    wait_until(lambda: all("Resuming" in spare.stderr for spare in spares), "the spares' halt")
    seated[0].wait_for(is_protected)
    saved = fleet.stop(range(3, 6))
    wait_until(lambda: any(one.stdout or one.launcher.poll() for one in spares), "the outcome")
    assert not any(spare.stdout for spare in spares), "the spares have resumed the job"
    result = next(spare for spare in spares if spare.launcher.poll()).finish()
    assert result.status == HALTED and "asked to stop" in result.stderr
    for spare in spares:
        spare.kill()
    again = fleet.start(range(3))[0]
    assert again.wait_for(lambda status: status["resumed_from"])["resumed_from"] == saved


def test_a_side_that_has_read_the_archive_begins_no_run_beside_another(fleet, start_job, tmp_path):
    fleet.options = f"--shape 4 --archive {tmp_path}/archive"
    fleet.start(range(3), "--machines 3")[0].wait_for_superstep(1)
    fleet.stop(range(3))
    late = fleet.start(range(3), "--machines 4 --cut-off-after 300")
    for agent in late:
        agent.wait_for(
            lambda now: now["state"] == "starting" and any(one["keeper"] for one in now["machines"])
        )
    other = start_job(f"{fleet.options} --local 3", *fleet.command)
    wait_until(lambda: other.stdout, "the other side's first line")
    late += fleet.start([3], "--machines 4")
    assert all(agent.finish().status in (2, HALTED) for agent in late)
    assert sum(event["kind"] == "plan" for agent in late for event in agent.events()) == 1


FAILS_ON_REQUEST = """
    import os, time
    for step in job.supersteps(1000):
        time.sleep(0.2)
        if job.rank == 0 and os.path.exists("hold"):
            os.rename("hold", "held")
            while not os.path.exists("fail"):
                time.sleep(0.01)
            job.fail("the file server is out of reach")
        if job.rank == 0:
            step.print(step.number)
"""


@pytest.mark.parametrize("archive", [False, True], ids=["it comes back", "it keeps the archive"])
def test_a_failure_beyond_a_cut_discards_no_save(fleet, tmp_path, monkeypatch, archive):
    monkeypatch.chdir(tmp_path)
    fleet.command = script(tmp_path, FAILS_ON_REQUEST)
    fleet.options = "--shape 2x3 --machines 6 --save-every job=100000"
    fleet.options += f" --archive {tmp_path}/archive" * archive
    agents = fleet.start(range(6), env=PYTHON_ENV)
    for agent in agents:
        agent.wait_for(lambda status: status["superstep"] > 1)
    [spare] = fleet.start([6], env=PYTHON_ENV)
    wait_until((spare.directory / "record").exists, "the spare")
    [root] = wait_until(lambda: [at for at, agent in enumerate(agents) if agent.stdout], "a line")
    agents[root].wait_for(is_protected)

    (tmp_path / "hold").touch()
    wait_until((tmp_path / "held").exists, "the worker")
    fleet.cut([root])
    (tmp_path / "fail").touch()
    assert agents[root].finish().status == 1
    spare.wait_for(is_protected)
    others = [number for number in range(7) if number != root]
    saved = fleet.stop(others)

    fleet.network.heal()
    first = fleet.start(others if archive else [root, *others[:5]], env=PYTHON_ENV)[-1]
    assert first.wait_for_superstep(1)["resumed_from"] == saved > 0
