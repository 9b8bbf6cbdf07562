"""`polder run --hosts`, against a real sshd on hosts that share no disk."""

import itertools
import os
import shutil
import signal
import time
from collections import Counter

import numpy as np
import pytest

from flood_scenarios import write_raster
from lab import HEAD, Ssh
from launch.collected import names_in
from local_cluster import SANITIZER, program, run, wait_until


@pytest.fixture
def ssh(lab):
    return Ssh(lab)


@pytest.fixture
def launch(lab, ssh, start_job, ticker):
    def start(options, hosts="a\nb\nc\n", command=ticker.command, name="job", env=None):
        (lab.work / "hosts").write_bytes(hosts.encode())
        words = [*options.split(), "--hosts", "hosts", "--ssh", ssh.command]
        return start_job(words, *command, directory=lab.work / name, prefix=lab.on(HEAD), env=env)

    return start


def is_protected(status):
    return status["state"] == "running" and all(pod["protected"] for pod in status["pods"])


def runs_an_agent(lab, host):
    return "--job-dir" in lab.run(host, "ps", "-eww", "-o", "args")


def test_several_agents_on_each_host_and_everything_comes_back(lab, launch, ticker):
    words = ["two  words", "$HOME", "it's", '"', "*", "a;b", "`date`", "--flag", "é\\"]
    hosts = "\ufeff# the lab\r\nfirst slots=2\r\n\r\nroot@b slots=2 # new\r\n10.91.0.4\r\n"
    job = launch("--shape 2x3 --collect results", hosts, [*ticker.command, *words])
    machines = job.wait_for(is_protected)["machines"]
    for pod in (0, 1):
        seated = {machine["host"] for machine in machines if machine["pod"] == pod}
        assert seated == {"first", "b", "10.91.0.4"}
    assert all(machine["address"].startswith("10.91.") for machine in machines)
    key = lab.disk("b") / "job/disk0/key"
    assert key.stat().st_mode & 0o077 == 0
    assert key.read_text().splitlines()[1] not in run("ps", "-eww", "-o", "args").stdout

    assert ticker.finish(job) == ticker.LINES + words
    results = {path.name: path.read_text() for path in (lab.work / "results/ranks").iterdir()}
    assert results == {str(rank): "1000" for rank in range(6)}
    assert names_in(lab.work / "results") == ["ranks"]
    written = sum(path.read_text().count("\n") for path in lab.folder.glob("disks/**/events.jsonl"))
    assert len(job.events()) == written > 0
    assert not any(runs_an_agent(lab, host) for host in "abc")


def test_the_roots_host_loses_power_and_returns_as_a_spare(lab, ssh, launch, ticker):
    job = launch("--shape 3 --spares 1 --collect results", "a\nb\nc\nd\n")
    job.wait_for_superstep(3)
    root = next(m["host"] for m in job.wait_for(is_protected)["machines"] if m["root"])
    lab.power_off(root)
    job.wait_for(lambda status: status["pods"][0]["rollbacks"] and is_protected(status))
    lab.power_on(root)
    ssh.serve(root)
    job.wait_for(lambda s: any(m["host"] == root and m["pod"] is None for m in s["machines"]))
    lines = ticker.finish(job)
    # What the root printed in its last moment may not have left its host. It does once it is back.
    assert sorted(set(lines), key=int) == ticker.LINES
    # Its successor may print its last few lines once more, and nothing else may repeat.
    repeated = sorted(map(int, (Counter(lines) - Counter(ticker.LINES)).elements()))
    assert len(repeated) <= 10
    assert all(later == earlier + 1 for earlier, later in itertools.pairwise(repeated))
    assert len(os.listdir(lab.work / "results/ranks")) == 3
    assert {"fault", "rollback", "finish"} <= {event["kind"] for event in job.events()}


@pytest.mark.parametrize("host_letters", ["abcde"])
def test_a_job_that_halts_goes_on_with_the_hosts_that_are_left(lab, launch, ticker):
    job = launch("--shape 5 --resume-attempts 2 --cut-off-after 6", "\n".join(lab.names))
    status = job.wait_for(lambda status: status["job_save"] and is_protected(status))
    keepers = [each["host"] for each in status["machines"] if each["keeper"] and not each["root"]]
    for host in keepers[:2]:
        lab.run(host, "ip", "link", "set", "eth0", "down")
    for host in keepers[:2]:
        lab.power_off(host)
    job.wait_for(lambda status: status["resumed_from"] and is_protected(status))
    assert ticker.finish(job) == ticker.LINES


@pytest.mark.parametrize("host_letters", ["abcdefghi"])
@pytest.mark.parametrize("pod", [0, 1])
def test_a_job_goes_on_without_a_whole_pod(lab, launch, ticker, record_figure, pod):
    job = launch("--shape 3x3 --resume-attempts 3 --cut-off-after 1000", "\n".join(lab.names))
    status = job.wait_for(lambda status: status["job_save"] and is_protected(status))
    lost = [machine["host"] for machine in status["machines"] if machine["pod"] == pod]
    for host in lost:
        lab.run(host, "ip", "link", "set", "eth0", "down")
    began = time.monotonic()
    for host in lost:
        lab.power_off(host)
    job.wait_for(lambda now: now["superstep"] > (now["resumed_from"] or 1e9))
    record_figure("seconds until it steps again", time.monotonic() - began)
    lines = ticker.finish(job)
    assert (lines if pod else list(dict.fromkeys(lines))) == ticker.LINES  # pod 0 was printing


@pytest.mark.skipif(SANITIZER is not None, reason="a sanitizer's library must be loaded first")
@pytest.mark.parametrize("host_letters", ["abcde"])
def test_a_slow_host_gives_its_ranks_to_a_spare_and_stands_by(lab, launch, ticker):
    shutil.copy(program("libslow_cores.so"), lab.disk("d"))  # the other hosts will not find it
    env = {"LD_PRELOAD": str(lab.work / "libslow_cores.so")}
    job = launch("--shape 4 --spares 1 --env LD_PRELOAD", "a\nb\nc\nd\ne\n", env=env)

    def has_swapped(status):
        pods = {machine["host"]: machine["pod"] for machine in status["machines"]}
        return pods == {"a": 0, "b": 0, "c": 0, "d": None, "e": 0}

    job.wait_for(has_swapped)
    assert ticker.finish(job) == ticker.LINES
    events = [event["kind"] for event in job.events()]
    assert events.count("slow") == 1 and "rollback" not in events


def test_the_job_needs_neither_its_launcher_nor_its_first_connections(lab, launch, ticker):
    job = launch("--shape 3 --collect results")
    job.wait_for_superstep(2)
    job.launcher.kill()
    for pid in job.processes():
        if run("ps", "-o", "comm=", pid).stdout == "ssh\n":
            os.kill(pid, signal.SIGKILL)
    ticker.release()
    wait_until(lambda: not job.processes(), "the job to finish")
    assert job.stdout.splitlines() == ticker.LINES
    assert job.status()["state"] == "finished"
    assert len(os.listdir(lab.work / "results/ranks")) == 3


def test_ctrl_c_saves_and_a_second_kills_and_the_hosts_may_be_reordered(lab, launch, ticker):
    first = launch("--shape 3")
    first.wait_for_superstep(2)
    os.killpg(first.launcher.pid, signal.SIGINT)
    assert first.finish().status == 75
    saved = first.status()["job_save"]
    assert saved >= 2

    second = launch("--shape 3 --dead-after 100", "c\na\nb\n")
    status = second.wait_for(lambda s: s["state"] == "running" and len(s["machines"]) == 3)
    assert status["resumed_from"] == saved
    stuck = status["machines"][1]  # so that no save can be made
    lab.run(stuck["host"], "kill", "-STOP", stuck["pid"])
    second.wait_for(lambda status: any(machine["paused"] for machine in status["machines"]))

    def interrupt():
        os.killpg(second.launcher.pid, signal.SIGINT)
        return second.launcher.poll() is not None

    wait_until(interrupt, "the launcher to exit")
    assert second.finish().status == 75
    assert not any(runs_an_agent(lab, host) for host in "abc")

    third = launch("--shape 3", "b\nc\nd\na\n")
    assert ticker.finish(third)[-1] == "999"
    assert third.status()["resumed_from"] == saved


def test_a_resume_on_fewer_agents_finds_the_disks_of_all(launch, ticker):
    first = launch("--shape 9 --machines 9")
    first.wait_for_superstep(2)
    os.killpg(first.launcher.pid, signal.SIGINT)
    assert first.finish().status == 75
    saved = first.status()["job_save"]

    second = launch("--shape 9 --machines 3")
    assert [machine["pod"] for machine in second.wait_for(is_protected)["machines"]].count(0) == 3
    assert (first.stdout.splitlines() + ticker.finish(second)) == ticker.LINES
    assert second.status()["resumed_from"] == saved


def test_drain_and_stop_work_from_the_launching_machine(lab, launch):
    job = launch("--shape 3 --spares 1", "a\nb\nc\nd\n")
    job.wait_for(lambda status: is_protected(status) and len(status["machines"]) == 4)
    lab.run(HEAD, program("polder"), "drain", "--dir", "job", "b")
    lab.run(HEAD, program("polder"), "stop", "--dir", "job")
    assert job.finish().status == 75
    assert job.status()["pods"][0]["rollbacks"] == 0


def test_results_so_far_are_collected_and_go_when_the_forecast_finishes(lab, launch):
    folder = lab.shared / "scenario"
    folder.mkdir()
    write_raster(folder / "dem.tif", np.random.default_rng(2).random((40, 41)))
    keys = 'terrain = "dem.tif"\nmanning = 0.04\ntime_step = 0.5\nrain = [{rate = 1}]\nduration = '
    (folder / "rain.toml").write_text(f"{keys}1e7")
    command = [program("polder-flood"), folder / "rain.toml", "--out", "out"]
    job = launch("--shape 3 --collect out", command=command)
    wait_until((lab.work / "out/so_far/map.png").exists, "the map so far")
    os.killpg(job.launcher.pid, signal.SIGINT)
    assert job.finish().status == 75
    assert (lab.work / "out/so_far/greatest_depth.tif").exists()

    (folder / "rain.toml").write_text(f"{keys}10")
    short = launch("--shape 3 --collect out --start-over", "c\na\nb\n", command)
    assert short.finish().status == 0
    assert (lab.work / "out/map.png").exists() and not (lab.work / "out/so_far").exists()


@pytest.mark.long
def test_the_forecast_resumes_from_its_archive_on_new_machines(lab, ssh, launch):
    forecast = [program("polder-flood"), *"--synthetic wet --cells 256 --steps 30000".split()]
    options = f"--shape 2x3 --save-every job=2 --archive {lab.shared}/archive --collect out"
    job = launch(options, command=[*forecast, "--out", "out"])
    saved = job.wait_for(lambda status: status["job_save"] > 0)["job_save"]
    job.kill()
    for host in lab.names:
        lab.replace(host)
        ssh.serve(host)
    shutil.rmtree(job.directory)

    resumed = launch(options, "b\nc\nd\n", [*forecast, "--out", "out"])
    assert resumed.finish().digest == run(*forecast, "--out", lab.work / "alone").digest
    assert resumed.status()["resumed_from"] >= saved
    assert names_in(lab.work / "out") == names_in(lab.work / "alone")
    for raster in (lab.work / "alone").glob("*.tif"):
        assert (lab.work / "out" / raster.name).read_bytes() == raster.read_bytes()


def test_one_host_is_a_job_of_one_machine(launch, ticker):
    assert ticker.finish(launch("--shape 2x2", "a\n")) == ticker.LINES


def test_mistakes_are_named(lab, launch, ticker):
    lab.replace("c")  # now it has no sshd
    closed = launch("--shape 3").finish()
    assert closed.status == 2 and "Connection refused" in closed.stderr
    assert "cannot start without c" in closed.stderr
    assert not any(runs_an_agent(lab, host) for host in "ab")

    only_here = shutil.copy(ticker.command[0], lab.work)
    missing = launch("--shape 3", "a\nb\nd\n", [only_here, "gate"]).finish()
    assert missing.status == 2 and only_here in missing.stderr

    unshared = launch("--shape 3 --archive archive", "a\nb\nd\n").finish()
    assert unshared.status == 2 and "does not see --archive" in unshared.stderr


@pytest.mark.parametrize("hosts", ["localhost\nb\nc\n", "b\nc\nd\n127.0.0.1\n"])
def test_localhost_among_other_hosts_is_the_launching_machine(lab, ssh, start_job, ticker, hosts):
    (lab.shared / "hosts").write_text(hosts)
    options = ["--shape", "4", "--hosts", lab.shared / "hosts", "--ssh", ssh.command]
    job = start_job(options, *ticker.command, directory=lab.shared / "job", prefix=lab.on("a"))
    machines = job.wait_for(is_protected)["machines"]
    assert all(machine["address"].startswith("10.91.") for machine in machines)
    assert ticker.finish(job) == ticker.LINES
