"""Connections break, and relays, launchers and hosts die, at random. Status 0 must still mean that
every line and file has arrived. `--delivery-runs N` tries more seeds."""

import random
import signal
import time

import pytest

from lab import HEAD, Ssh
from launch.collected import BOOKS
from launch.remote_processes import signal_on, signal_relay
from local_cluster import program, run, signal_processes, wait_until

OPTIONS = "--shape 3 --spares 1 --collect results --hosts hosts --cut-off-after 5"
FAULTS_IN_A_RUN = 5


def pytest_generate_tests(metafunc):
    metafunc.parametrize("seed", range(metafunc.config.getoption("--delivery-runs")))


def files_in(folder):
    paths = [path for path in folder.rglob("*") if path.is_file() and BOOKS not in path.parts]
    return {str(path.relative_to(folder)): path.read_bytes() for path in paths}


class Campaign:
    """One job, and an operator who gives the same command again when it has ended badly."""

    def __init__(self, lab, start_job, command, seed):
        self._lab, self._start_job, self._command = lab, start_job, command
        self._random = random.Random(seed)
        self._ssh = Ssh(lab)
        self._saves = self._random.choice(["", "--save-every job=2", "--save-every job=20"])
        self._down = None  # a host that has no power
        self.has_lost_a_disk = False
        self.may_repeat = False  # by docs/running.md
        self.runs = []
        (lab.work / "hosts").write_text("\n".join(lab.names) + "\n")
        self.launch()

    def launch(self, more=""):
        words = [*f"{OPTIONS} {self._saves} {more}".split(), "--ssh", self._ssh.command]
        where = {"directory": self._lab.work / "job", "prefix": self._lab.on(HEAD)}
        self.runs.append(self._start_job(words, *self._command, **where))

    def strike(self):
        time.sleep(self._random.uniform(0, 1.5))
        faults = [self.break_connection, self.kill_relay, self.kill_agent, self.cut_power]
        faults = 2 * faults + [self.replace_host, self.kill_launcher, self.kill_stand_in]
        fault = self._random.choice([*faults, self.lose_launching_machine])
        host = self._random.choice(self._lab.names)
        self.restore_power()
        print(f"{time.strftime('%X')} {fault.__name__} {host}")
        fault(host)

    def _kill_here(self, words):
        pids = [pid for job in self.runs for pid in job.processes()]
        pids = [pid for pid in pids if words in run("ps", "-wwo", "args=", pid).stdout]
        signal_processes(pids, signal.SIGKILL)

    def break_connection(self, host):
        self._kill_here(f" {host} exec ")

    def kill_relay(self, host):
        signal_relay(self._lab, host, "KILL")

    def kill_agent(self, host):
        signal_on(self._lab, host, lambda command: "--job-dir" in command, "KILL")
        self.may_repeat = True

    def cut_power(self, host):
        self._lab.power_off(host)
        self._down = host
        self.may_repeat = True

    def replace_host(self, host):
        self._lab.replace(host)
        self._ssh.serve(host)
        self.has_lost_a_disk = self.may_repeat = True

    def restore_power(self):
        if self._down:
            self._lab.power_on(self._down)
            self._ssh.serve(self._down)
        self._down = None

    def kill_launcher(self, _):
        self.runs[-1].launcher.kill()

    def kill_stand_in(self, host):
        self._kill_here(f"/m{self._lab.names.index(host)}\n")
        self.may_repeat = True

    def lose_launching_machine(self, _):
        self.runs[-1].kill()
        self.may_repeat = True

    def _is_running(self):
        hosts = [host for host in self._lab.names if host != self._down]
        return any("--job-dir" in self._lab.run(host, "ps", "-eww", "-o", "args") for host in hosts)

    def finish(self):
        """Returns the result of the first run that ends with 0, or else of the last."""
        for _ in range(3):
            if self.runs[-1].finish().status == 0:
                break
            self.restore_power()
            wait_until(lambda: not self._is_running(), "the job to end")
            for job in self.runs:  # a stand-in may be waiting for a host that it lost
                job.kill()
            lacks_voters = self.has_lost_a_disk and "--without-majority" in self.runs[-1].stderr
            self.launch("--without-majority" if lacks_voters else "")
        return self.runs[-1].finish()


class AttachedCampaign(Campaign):
    """One stand-in serves all machines, and a new launcher attaches after each fault."""

    def launch(self, more=""):
        super().launch(f"--logins 1 {more}")

    def kill_stand_in(self, _):
        self._kill_here(" stand-in ")
        self.may_repeat = True

    def strike(self):
        super().strike()
        if not (self._lab.work / "job/.polder-launch").exists():
            return  # the job has halted
        self._random.choice([self.kill_launcher, self.lose_launching_machine])(None)
        self.may_repeat = True
        where = {"directory": self._lab.work / "job", "prefix": self._lab.on(HEAD)}
        self.runs.append(self._start_job("attach", **where))
        wait_until(lambda: self.runs[-1].stderr, "its first words")


@pytest.mark.parametrize("kind", [Campaign, AttachedCampaign])
def test_status_0_means_that_all_has_arrived(lab, start_job, ticker, tmp_path, seed, kind):
    open_gate, gate = tmp_path, ticker.command[1]
    calm = start_job("--shape 3", program("scribe"), open_gate).finish()
    assert calm.status == 0

    campaign = kind(lab, start_job, [program("scribe"), gate], seed)
    campaign.runs[0].wait_for_superstep(1)
    for _ in range(FAULTS_IN_A_RUN):
        campaign.strike()
    ticker.release()
    result = campaign.finish()
    if result.status != 0 and campaign.has_lost_a_disk:
        assert result.stderr.splitlines()[-1].startswith("polder: ")
        return  # it may have held the only copy of a file or a save, and the run says so
    assert result.status == 0, result.stderr

    got, wanted = files_in(lab.work / "results"), files_in(tmp_path / "results")
    assert [name for name in sorted(got | wanted) if got.get(name) != wanted.get(name)] == []
    lines = "".join(job.stdout for job in campaign.runs).splitlines()
    assert (
        list(dict.fromkeys(lines)) if campaign.may_repeat else lines
    ) == calm.stdout.splitlines()
