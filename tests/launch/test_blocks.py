"""What a launch costs must grow neither with its machines nor with time."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest

from lab import HEAD, Ssh, stand_in_of, start_slurm
from launch import test_tree
from launch.test_tree import check_finish, shows_all
from local_cluster import program, signal_processes, wait_until

launch = test_tree.launch


def calls_by_path(lab, host, pids, seconds):
    trace = lab.shared / f"calls-on-{host}"
    words = f"timeout -s INT {seconds} strace -fqq -e trace=%file -o {trace}".split()
    subprocess.run([*lab.on(host), *words, *(f"-p{pid}" for pid in pids)], timeout=60)
    return trace.read_text().splitlines()


def test_one_stand_in_serves_a_block_and_drains_only_who_is_named(lab, launch, ticker):
    job = launch("--shape 3x4 --logins 1", Ssh(lab).command)
    machines = job.wait_for(shows_all(12))["machines"]
    (stand_in,) = {stand_in_of(job, machine) for machine in machines}
    assert len(os.listdir(f"/proc/{stand_in}/task")) < len(machines)

    drain = [*lab.on(HEAD), program("polder"), "drain", "--dir", "job"]
    drained = {"b/1", "c/2"}
    drains = [subprocess.Popen([*drain, name]) for name in drained]
    assert [one.wait(60) for one in drains] == [0, 0]
    left = job.wait_for(shows_all(10))["machines"]
    assert {one["pid"] for one in left} <= {one["pid"] for one in machines}
    assert {one["id"] for one in machines} - {one["id"] for one in left} == drained
    check_finish(lab, job, ticker, 12)


def test_a_block_outlasts_a_lost_agent_its_stand_in_and_its_launcher(lab, launch, ticker):
    job = launch("--shape 4 --logins 1", Ssh(lab).command)
    victim = next(one for one in job.wait_for(shows_all(4))["machines"] if not one["root"])
    stand_in = stand_in_of(job, victim)
    lab.run(victim["host"], "kill", "-9", victim["pid"])
    job.wait_for(lambda now: now["pods"][0]["rollbacks"] and shows_all(4)(now), "its successor")
    assert stand_in_of(job, victim) == stand_in

    os.kill(stand_in, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{stand_in}").exists(), "the stand-in's end")
    job.wait_for(shows_all(4))
    job.launcher.kill()
    ticker.release()
    wait_until(lambda: ticker.LINES[-1] in job.stdout.split(), "the last line")
    assert list(dict.fromkeys(job.stdout.split())) == ticker.LINES
    wait_until(lambda: len(list(lab.work.glob("results/ranks/[0-9]"))) == 4, "the results")


def test_a_launcher_does_not_take_its_own_sleep_for_silence(lab, launch, ticker):
    job = launch("--shape 4 --cut-off-after 1", Ssh(lab).command)
    stand_ins = {stand_in_of(job, one) for one in job.wait_for(shows_all(4))["machines"]}
    signal_processes([job.launcher.pid, *stand_ins], signal.SIGSTOP)
    time.sleep(7)  # it waits 5 s beyond the cut-off time
    job.launcher.send_signal(signal.SIGCONT)
    time.sleep(0.5)  # so that it judges before any news has come
    signal_processes(stand_ins, signal.SIGCONT)
    check_finish(lab, job, ticker, 4)


def test_a_file_is_read_only_when_it_has_changed(lab, launch, ticker):
    job = launch("--shape 4", Ssh(lab).command)
    quiet = next(one for one in job.wait_for(shows_all(4))["machines"] if not one["root"])
    relay = lab.run(quiet["host"], "ps", "-o", "ppid=", "-p", quiet["pid"]).strip()
    seconds = 2
    calls = calls_by_path(lab, quiet["host"], [relay], seconds)
    assert any("/status" in call for call in calls)
    assert sum("/output" in call for call in calls) <= seconds

    frozen = stand_in_of(job, quiet)
    os.kill(frozen, signal.SIGSTOP)
    calls = calls_by_path(lab, HEAD, [job.launcher.pid], seconds)
    os.kill(frozen, signal.SIGCONT)
    assert any("/job/m" in call for call in calls)
    assert sum(f"{quiet['dir']}/" in call for call in calls) <= 1
    check_finish(lab, job, ticker, 4)


@pytest.mark.parametrize("host_letters", ["abcde"])
def test_a_node_that_slurm_has_taken_away_is_given_up(lab, start_job, ticker):
    slurm, salloc = start_slurm(lab), [*lab.on(HEAD), "salloc", "--nodes=5", "--no-kill"]
    ask = ["env", f"SLURM_CONF={slurm['SLURM_CONF']}"]

    def requests_for_steps():
        return re.findall(r"REQUEST_JOB_STEP_CREATE.*?count:(\d+)", lab.run(HEAD, *ask, "sdiag"))

    options = "--shape 4 --spares 1 --logins 1 --collect results"
    job = start_job(options, *ticker.command, directory=lab.work / "job", env=slurm, prefix=salloc)
    job.wait_for(shows_all(5))
    lab.power_off("e")
    lab.run(HEAD, *ask, "scontrol", "update", "nodename=e", "state=down", "reason=lost")
    wait_until(lambda: "on e: Slurm has taken that node" in job.stderr, "the giving up", 120)
    before = requests_for_steps()
    time.sleep(4)
    assert requests_for_steps() == before != []
    check_finish(lab, job, ticker, 4)


def test_all_parts_of_a_heterogeneous_job_are_used(lab, start_job, ticker):
    slurm = start_slurm(lab)
    salloc = [*lab.on(HEAD), "salloc", "--nodes=1", ":", "--nodes=3"]
    options = "--shape 4 --collect results"
    job = start_job(options, *ticker.command, directory=lab.work / "job", env=slurm, prefix=salloc)
    assert {one["host"] for one in job.wait_for(shows_all(4))["machines"]} == set(lab.names)
    check_finish(lab, job, ticker, 4)


def test_agents_wait_for_the_names_of_the_join_hosts(lab, start_job, ticker):
    lab.run(HEAD, program("polder"), "keygen", lab.shared / "key")
    names = {host: (lab.folder / f"{host}.hosts").read_text() for host in "abc"}
    jobs = []
    for host in names:
        (lab.folder / f"{host}.hosts").write_text("127.0.0.1 localhost\n")
        lab.run(host, "ip", "route", "delete", "default")  # so that no name server is waited for
        options = f"--shape 3 --machines 3 --join a,b,c --key {lab.shared / 'key'} --page off"
        folder = lab.shared / host
        jobs.append(start_job(options, *ticker.command, directory=folder, prefix=lab.on(host)))
    wait_until(lambda: all("--join host" in job.stderr for job in jobs), "the first look")
    for number, (host, text) in enumerate(names.items(), 2):
        (lab.folder / f"{host}.hosts").write_text(text.replace("127.0.1.1", f"10.91.0.{number}"))
    assert [line for job in jobs for line in ticker.finish(job)] == ticker.LINES


@pytest.mark.parametrize(("most_files", "status"), [(400, 2), (750, 0)])
def test_a_limit_on_open_files_is_enough_or_is_named(start_job, most_files, status):
    prefix = ["prlimit", f"--nofile={most_files}"]
    result = start_job("--shape 64", program("chatter"), 3, 1, 1, prefix=prefix).finish()
    assert result.status == status, result.stderr
    assert ("`ulimit -n` allows 400" in result.stderr) == (status == 2)
