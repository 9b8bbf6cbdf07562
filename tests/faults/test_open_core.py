"""Open bugs of the core. Each test asks for what is right. See journal/open-in-the-core.md."""

import shutil
from pathlib import Path

import pytest

from faults.injuries import polder, wait_until_whole
from local_cluster import program, run, wait_until
from scripted import PYTHON_ENV, script

OPEN = pytest.mark.xfail(strict=True, reason="open")
SOMETIMES = pytest.mark.xfail(strict=False, reason="open, and a matter of the moment")
THREE = "--shape 3 --local 3 --dead-after 10"

COUNTS_UNTIL_GO = """
    import os, time
    for step in job.supersteps(3000):
        time.sleep(0 if os.path.exists("go") else 0.2)
        if job.rank == 0:
            step.print(step.number)
"""


@pytest.fixture
def start(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda options, body: start_job(
        options, *script(tmp_path, body), directory=tmp_path / "job", env=PYTHON_ENV
    )


def stop_after_a_line(job):
    wait_until(lambda: job.stdout, "a line")
    polder("stop", job)
    return job.finish()


@OPEN
def test_colliding_puts_land_alike_in_every_shape(run_script):
    body = """
        cells = job.array("cells", 4, np.int64)
        for step in job.once():
            step.put(cells, np.s_[:], job.rank)
        job.print(*job.get(cells, np.s_[:]))
    """
    assert run_script(body, "2x2").stdout == run_script(body, "4").stdout


@OPEN
def test_a_restore_of_every_disk_is_noticed(start, tmp_path):
    stop_after_a_line(start("--shape 1 --local 1", COUNTS_UNTIL_GO))
    shutil.copytree("job", "backup")
    shown = stop_after_a_line(start("--shape 1 --local 1", COUNTS_UNTIL_GO)).stdout
    shutil.rmtree("job")
    shutil.copytree("backup", "job")
    again = stop_after_a_line(start("--shape 1 --local 1", COUNTS_UNTIL_GO))
    assert "replace any" in again.stderr or again.stdout.split()[0] not in shown.split()


@SOMETIMES
def test_no_line_repeats_when_its_printer_dies(start):
    job = start(f"{THREE} --spares 1", COUNTS_UNTIL_GO)
    root = next(machine for machine in wait_until_whole(job)["machines"] if machine["root"])
    shown = len(job.stdout)
    Path("go").touch()
    wait_until(lambda: len(job.stdout) > shown + 1000, "quick lines")
    job.signal_machine(root)
    lines = job.finish().stdout.split()
    assert len(lines) == len(set(lines))


@OPEN
def test_a_superstep_that_hangs_twice_is_given_up(start):
    body = """
        import sys, time
        for step in job.supersteps(3):
            if job.rank == 1 and step.number == 2:
                print("stuck", file=sys.stderr)
                time.sleep(1000)
    """
    job = start(f"{THREE} --spares 1 --hung-after 1", body)
    wait_until(lambda: job.stderr.count("kept the others waiting") > 0, "the first try's end")
    assert job.finish(seconds=10).status == 1


@SOMETIMES
def test_an_array_on_demand_is_read_while_its_owner_is_dead(start_job, tmp_path):
    job = start_job(
        "--shape 2x2 --local 6 --dead-after 10", program("toiler"), "owner", 0, tmp_path
    )
    wait_until((tmp_path / "frozen").exists, "the owner's end")
    wait_until(lambda: "has read" in job.stderr, "the read", seconds=5)


@SOMETIMES
def test_full_links_evict_nobody(start_job, network, tmp_path):
    hosts = network.add_hosts(6)
    run(program("polder"), "keygen", tmp_path / "key")
    join = ",".join(host.address for host in hosts[:3])
    options = f"--shape 48 --machines 6 --join {join} --key {tmp_path / 'key'}"
    command = [program("bulky"), "box", 1500, 1000]
    agents = []
    for host in hosts:
        host.feed("tc qdisc add dev eth0 root tbf rate 5mbit burst 16k latency 50ms".split())
        folder = tmp_path / host.address
        agents.append(start_job(options, *command, directory=folder, prefix=host.prefix))

    def faults():
        return [event for agent in agents for event in agent.events() if event["kind"] == "fault"]

    def has_got_on():
        return (agents[0].status() or {}).get("superstep", 0) >= 5

    wait_until(lambda: faults() or has_got_on(), "five supersteps", seconds=20)
    assert not faults()


@SOMETIMES
def test_a_resume_observes_afresh_what_has_failed_the_job(start):
    body = """
        import os, time
        for step in job.supersteps(5):
            if step.number == 3:
                while not os.path.exists("go"):
                    time.sleep(0.05)
                is_sound = step.observe(lambda: os.path.exists("mended"))
                step.print("the gauge is read")
            assert step.number < 4 or is_sound
    """
    options = "--shape 1 --local 1 --save-every job=3"
    job = start(options, body)
    job.wait_for(lambda status: status["saved"] == 3)
    Path("go").touch()
    job.finish()
    Path("mended").touch()
    assert start(options, body).finish().status == 0
