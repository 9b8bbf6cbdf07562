"""A launch through hubs, with real sshd."""

import os
import re
import shutil

import pytest

from lab import HEAD, Ssh
from local_cluster import program, run


def logged_in_from(lab, host):
    """The last part of the address at the far end of each of its logins. Host a has 2."""
    listing = lab.run(host, "ss", "-Htn", "state", "established", "dport = 22")
    return sorted(map(int, re.findall(r"(\d+):22\b", listing)))


def shows_all(count):
    def is_so(status):
        awake = [machine for machine in status["machines"] if not machine["paused"]]
        is_protected = all(pod["protected"] for pod in status["pods"])
        return status["state"] == "running" and is_protected and len(awake) == count

    return is_so


@pytest.fixture
def launch(lab, start_job, ticker):
    def start(options, ssh):
        (lab.work / "hosts").write_text("\n".join(lab.names))
        words = [*options.split(), "--collect", "results", "--hosts", "hosts", "--ssh", ssh]
        return start_job(words, *ticker.command, directory=lab.work / "job", prefix=lab.on(HEAD))

    return start


def check_finish(lab, job, ticker, ranks):
    assert ticker.finish(job) == ticker.LINES
    assert len(os.listdir(lab.work / "results/ranks")) == ranks


@pytest.mark.parametrize(("shape", "machines", "missing"), [("4", 4, "a"), ("2x4", 8, "d")])
def test_a_new_job_starts_without_a_host(lab, launch, ticker, shape, machines, missing):
    ssh = Ssh(lab)
    lab.replace(missing)  # now it has no sshd
    job = launch(f"--shape {shape}", ssh.command)
    job.wait_for(shows_all(machines))
    assert f"starting without {missing}" in job.stderr
    check_finish(lab, job, ticker, machines)


def test_a_stack_comes_from_another_host(lab, launch, ticker):
    job = launch("--shape 4 --logins 1", Ssh(lab).command)
    job.wait_for(lambda now: sum(len(one["workers"]) for one in now["machines"]) == 4)
    job.wait_for_superstep(2)
    shown = run(*lab.on(HEAD), program("polder"), "stack", 3, "--dir", "job")
    assert shown.status == 0 and re.search(r"#\d+ main .*ticker", shown.stdout), shown.stderr
    check_finish(lab, job, ticker, 4)


@pytest.mark.parametrize("host_letters", ["abcdefgh"])
def test_the_next_host_of_a_block_takes_over_from_a_lost_hub(lab, launch, ticker):
    job = launch("--shape 7 --spares 1 --logins 2", Ssh(lab).command)
    job.wait_for(shows_all(8))
    logins = [logged_in_from(lab, host) for host in (HEAD, "a", "e")]
    assert logins == [[2, 6], [3, 4, 5], [7, 8, 9]]

    lab.power_off("e")
    job.wait_for(lambda _: logged_in_from(lab, "f") == [8, 9], "the next hub")
    job.wait_for(shows_all(7))
    check_finish(lab, job, ticker, 7)


def test_hosts_that_cannot_log_in_to_each_other_are_called_directly(lab, launch, ticker):
    Ssh(lab)
    only_here = shutil.copy(lab.folder / "ssh_config", lab.work)
    job = launch("--shape 4 --logins 1", f"ssh -F {only_here}")
    job.wait_for(shows_all(4))
    assert logged_in_from(lab, HEAD) == [2, 3, 4, 5]
    check_finish(lab, job, ticker, 4)


@pytest.mark.parametrize("host_letters", ["abc"])
def test_a_hosts_agents_share_one_login_and_need_not_know_the_hosts_names(lab, launch, ticker):
    ssh = Ssh(lab)
    for host in lab.names:
        (lab.folder / f"{host}.hosts").write_text("127.0.0.1 localhost\n")
        lab.run(host, "ip", "route", "delete", "default")  # so that no name server is waited for
    job = launch("--shape 2x3", ssh.command)
    job.wait_for(shows_all(6))
    assert logged_in_from(lab, HEAD) == [2, 3, 4]
    check_finish(lab, job, ticker, 6)
