"""An error on one machine is its sickness. Only a third machine makes it the job's own."""

import os
import signal

import pytest

from faults.agents import Agents
from faults.injuries import members, wait_until_whole
from faults.mixer import Mixer
from local_cluster import SANITIZER, program, run, wait_until
from mpi_programs import in_mount_namespace
from scripted import PYTHON_ENV, script

OWN_MOUNTS = ("true", "-")


@pytest.mark.parametrize("sick, status", [(2, 0), (3, 1)])
def test_it_takes_three_machines_to_blame_an_exception_on_the_job(
    start_job, tmp_path, sick, status
):
    body = f"""
        import os, pathlib
        sick = pathlib.Path("{tmp_path}/sick")
        for step in job.supersteps(3):
            if job.rank == 1 and step.number == 2:
                if len(os.listdir(sick)) < {sick}:
                    (sick / str(os.getpgid(0))).touch()
                if (sick / str(os.getpgid(0))).exists():
                    raise OSError(116, os.strerror(116))
    """
    (tmp_path / "sick").mkdir()
    options = "--shape 4 --local 4 --spares 2 --dead-after 10"
    job = start_job(options, *script(tmp_path, body), env=PYTHON_ENV)
    assert job.finish().status == status and len(os.listdir(tmp_path / "sick")) == sick
    assert job.stderr.count("Stale file handle") == status
    assert any("Stale file handle" in e["text"] for e in job.events() if e["kind"] == "error")


def test_an_error_on_all_machines_is_shown_once(start_job, tmp_path):
    command = script(tmp_path, f"open('{tmp_path}/rain')\n")
    result = start_job("--shape 2x3 --local 6 --spares 1", *command, env=PYTHON_ENV).finish()
    assert result.status == 1 and result.stderr.count("FileNotFoundError") == 1


def test_a_programs_own_verdict_gets_no_second_try(start_job, tmp_path):
    command = script(tmp_path, "if job.rank == 1: job.fail('a wrong sum')\n")
    job = start_job("--shape 3 --local 3 --spares 1 --dead-after 10", *command, env=PYTHON_ENV)
    assert job.finish().status == 1 and "a wrong sum" in job.stderr
    assert not any(event["kind"] == "error" for event in job.events())


@pytest.mark.parametrize("victim", [0, 3])
def test_a_machine_that_is_short_of_memory_gives_up_its_seat(start_job, tmp_path, victim):
    meminfo = tmp_path / "meminfo"
    meminfo.write_text("MemAvailable: 8000000 kB\n")
    mixer = Mixer(tmp_path / "mixer", "4")
    agents = Agents(start_job, tmp_path, "--shape 4 --machines 4 --dead-after 10", mixer.command)
    agents.start([victim], prefix=in_mount_namespace('mount --bind "$0" /proc/meminfo', meminfo))
    agents.start(set(range(4)) - {victim})
    agents.up[1].wait_for_superstep(5)
    with meminfo.open("r+") as file:
        file.write("MemAvailable:   30000 kB\n")
    kept_out = wait_until(lambda: agents.own_entry(victim).get("kept_out"), "its exclusion")
    assert f"h{victim} is out of memory" in kept_out["reason"]
    mixer.release(agents.up[1].status()["superstep"])
    assert [agents.up[host].finish().status for host in set(range(4)) - {victim}] == [0] * 3
    assert set(agents.stdout.splitlines()) == set(mixer.calm_output().splitlines())


def test_a_spare_that_lacks_the_mount_of_an_input_gives_its_seat_back(start_job, tmp_path):
    inputs = tmp_path / "inputs"
    inputs.mkdir()
    (inputs / "terrain").write_bytes(b"7" * (8 << 20))  # too large for the job to copy
    body = f"""
        import os, sys, time
        size = len(open(sys.argv[1]).read())
        for step in job.supersteps(4):
            while step.number == 2 and not os.path.exists("{tmp_path}/go"):
                time.sleep(0.01)
            if step.number == 3 and job.rank == 3:
                step.print(size)
    """
    command = [*script(tmp_path, body), inputs / "terrain"]
    options = "--shape 4 --machines 4 --dead-after 10 --save-every job=2"
    agents = Agents(start_job, tmp_path, options, command)
    agents.start(range(4), env=PYTHON_ENV)
    agents.up[0].wait_for(lambda status: status["saved"] == 2)
    agents.start([4], env=PYTHON_ENV, prefix=in_mount_namespace(*OWN_MOUNTS))
    wait_until(lambda: (agents.up[4].status() or {}).get("state") == "running", "the spare")
    there = ["nsenter", "--mount", "--target", agents.up[4].launcher.pid]
    assert run(*there, "mount", "-t", "tmpfs", "none", inputs).status == 0
    agents.signal(3, signal.SIGKILL)
    assert "terrain" in wait_until(lambda: agents.own_entry(4).get("kept_out"), "it")["reason"]
    (tmp_path / "go").touch()
    assert agents.up[0].finish().status == 0 and agents.stdout == f"{8 << 20}\n"


def test_the_control_store_keeps_its_data_off_a_file_server(start_job, tmp_path):
    local = tmp_path / "local"
    local.mkdir()
    env = {
        "LD_PRELOAD": f"{program('libheld_syncs.so')} {SANITIZER or ''}",
        "ON_NFS": str(tmp_path / "job"),
        "TMPDIR": str(local),
    }
    mixer = Mixer(tmp_path / "mixer", "3")
    job = start_job("--shape 3 --local 3", *mixer.command, directory=tmp_path / "job", env=env)
    assert len(members(wait_until_whole(job), 0)) == 3
    assert list(local.glob("*/*/member")) and not list(job.directory.glob("*/control/etcd"))
    mixer.finish(job)


def start_writers(start_job, tmp_path, mounts):
    """Each host runs its script of `mounts` first. Host 4 is a spare."""
    body = f"""
        import os, sys, time
        for step in job.supersteps(4):
            while step.number == 2 and not os.path.exists("{tmp_path}/go"):
                time.sleep(0.01)
            with open(f"{{sys.argv[1]}}/{{job.rank}}-{{step.number}}", "w") as file:
                file.write("a result")
    """
    for name in "results", "server":
        (tmp_path / name).mkdir()
    command = [*script(tmp_path, body), tmp_path / "results"]
    agents = Agents(start_job, tmp_path, "--shape 4 --machines 4 --dead-after 10", command)
    prefixes = [in_mount_namespace(mount, tmp_path) for mount in mounts]
    for host, prefix in enumerate(prefixes):
        if host == 4:
            wait_until(lambda: (agents.up[0].status() or {}).get("state") == "running", "the run")
        agents.start([host], env=PYTHON_ENV, prefix=prefix)
    return agents


MOUNTED = 'mount --bind "$0/server" "$0/results"'
OWN_DISK = 'mount -t tmpfs none "$0/results"'
ALL_RESULTS = {f"{rank}-{step}" for rank in range(4) for step in range(4)}


@pytest.mark.parametrize(
    "sound, sick, shared", [(MOUNTED, "true", "server"), ("true", OWN_DISK, "results")]
)
@pytest.mark.parametrize("victim", [0, 4])
def test_a_machine_that_lacks_the_mount_of_the_results_gives_up_its_seat(
    start_job, tmp_path, sound, sick, shared, victim
):
    agents = start_writers(start_job, tmp_path, [sick if n == victim else sound for n in range(5)])
    wait_until(lambda: (agents.up[4].status() or {}).get("state") == "running", "the spare")
    if victim == 4:
        agents.up[1].wait_for(lambda now: now["pods"][0]["protected"])
        agents.signal(3, signal.SIGKILL)
        agents.up[1].wait_for(lambda now: now["pods"][0]["rollbacks"] > 0)
    (tmp_path / "go").touch()
    assert agents.up[1].finish().status == 0
    assert set(os.listdir(tmp_path / shared)) == ALL_RESULTS
    errors = [one["text"] for one in agents.up[victim].events() if one["kind"] == "error"]
    assert any("lacks the mount" in text for text in errors)


def test_hosts_with_disks_of_their_own_lack_no_mount(start_job, tmp_path):
    (tmp_path / "go").touch()
    agents = start_writers(start_job, tmp_path, [OWN_DISK] * 3 + ["true"])
    assert [agent.finish().status for agent in agents.all] == [0] * 4
    assert len(os.listdir(tmp_path / "results")) == 4
    assert not any(one["kind"] == "error" for agent in agents.all for one in agent.events())
