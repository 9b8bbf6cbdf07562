"""Under Slurm a block of nodes has one step, which no node's loss ends."""

import re

import pytest

from lab import HEAD, start_slurm
from launch.test_attach import polder
from launch.test_tree import check_finish, shows_all
from local_cluster import wait_until

pytestmark = pytest.mark.parametrize("host_letters", ["abcdef"])


class Slurm:
    def __init__(self, lab, start_job, ticker):
        self._lab, self._start_job, self._ticker = lab, start_job, ticker
        self._env = start_slurm(lab)

    def ask(self, *command):
        return self._lab.run(HEAD, "env", f"SLURM_CONF={self._env['SLURM_CONF']}", *command)

    def launch(self, options, nodes="a,b,c,d,e,f", before=":"):
        prefix = [*self._lab.on(HEAD), "salloc", "--no-kill", f"--nodelist={nodes}"]
        prefix += ["sh", "-c", f'{before}; exec "$@"', "-"]
        return self._start_job(
            f"{options} --collect results",
            *self._ticker.command,
            directory=self._lab.work / "job",
            env=self._env,
            prefix=prefix,
        )

    def requests(self):
        return int(re.findall(r"REQUEST_JOB_STEP_CREATE.*?count:(\d+)", self.ask("sdiag"))[0])

    def last_step(self):
        """The nodes of the newest."""
        return self.ask("squeue", "-s", "-ho%N", "-Si").split()[-1]


@pytest.fixture
def slurm(lab, start_job, ticker):
    return Slurm(lab, start_job, ticker)


def pids_of(status):
    return {one["host"]: one["pid"] for one in status["machines"]}


def test_a_step_serves_its_block_through_a_crash_a_cut_and_a_lost_node(lab, slurm, ticker):
    job = slurm.launch("--shape 4 --spares 2")
    before = pids_of(job.wait_for(shows_all(6)))
    requests = slurm.requests()
    assert requests <= 3  # two surveys and the run, if they are too far apart to share one

    lab.run("f", "kill", "-9", before["f"])
    job.wait_for(lambda now: shows_all(6)(now) and pids_of(now)["f"] != before["f"], "a successor")
    lab.run(HEAD, *"ss -K dst 10.91.0.0/24 dport > 32767 sport > 32767".split())
    lab.power_off("a")  # the step's first node
    slurm.ask("scontrol", "update", "nodename=a", "state=down", "reason=lost")
    wait_until(lambda: "on a: Slurm has taken that node" in job.stderr, "the giving up", 120)
    after = pids_of(job.wait_for(shows_all(5)))
    assert [after[host] for host in "bcde"] == [before[host] for host in "bcde"]
    assert slurm.requests() == requests
    check_finish(lab, job, ticker, 4)


def test_a_porter_starts_nothing_for_a_stranger(lab, slurm, ticker):
    job = slurm.launch("--shape 6 --logins 2")
    job.wait_for(shows_all(6))
    assert slurm.last_step() in ("a,b,c", "d,e,f")
    porter = lab.run("b", "pgrep", "-nf", "polder porter$").strip()
    port = re.findall(rf":(\d+) .*pid={porter},", lab.run("b", "ss", "-Hltnp"))[0]
    for knock in (
        f"echo polder-wire AAAA >/dev/tcp/127.0.0.1/{port}",
        f"echo polder-wire AAAA | openssl s_client -quiet -connect 127.0.0.1:{port} 2>&1 || true",
    ):
        assert "polder-wire" not in lab.run("b", "bash", "-c", knock)
    assert len(lab.run("b", "pgrep", "-P", porter).split()) == 1
    check_finish(lab, job, ticker, 6)


def test_nodes_of_this_allocation_and_of_another_are_added(lab, slurm, ticker):
    job = slurm.launch("--shape 3", "a,b,c,d", before="export SLURM_JOB_NODELIST=a,b,c")
    job.wait_for(shows_all(3))
    for wrong, words in (("e", "0 of your running Slurm jobs have e"), ("z", "z")):
        refusal = polder(lab, "add-hosts", "--dir", "job", "d", wrong)
        assert refusal.status == 2 and words in refusal.stderr, refusal.stderr

    slurm.ask("salloc", "--no-shell", "--no-kill", "--nodelist=e,f", "--job-name=more")
    added = polder(lab, "add-hosts", "--dir", "job", "d", "e", "f")
    assert added.status == 0, added.stderr
    job.wait_for(shows_all(6))
    slurm.ask("scancel", "--name=more")
    wait_until(lambda: not slurm.ask("squeue", "-h", "--name=more"), "its end")
    job.wait_for(shows_all(4))
    check_finish(lab, job, ticker, 3)
