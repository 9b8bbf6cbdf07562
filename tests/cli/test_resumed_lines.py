"""The lines of all runs of a job tell one story, whatever ended each run."""

import os
import threading
import time

import pytest

from cli.halting import interrupt_twice, slow_disks
from local_cluster import program, wait_until
from scripted import PYTHON_ENV, script

OPTIONS = "--shape 3 --local 3 --save-every job=20"
GAUGE = """
    import os, pathlib, time
    cells = job.array("cells", 9, np.int64, halo=1)
    total = job.state("total", np.int64)
    for step in job.supersteps(60):
        while step.number == 35 and os.path.exists("gate"):
            time.sleep(0.01)
        rain = RAIN
        if rain:  # which takes one more round
            step.add(cells, 3, rain)
        step.set(total, step.get(total) + rain)
        if job.rank == 0:
            step.print(step.number, rain)
    if job.rank == 0:
        job.print("total", job.get(total))
"""
OBSERVED = 'step.observe(lambda: int(os.path.exists("gate")))'


@pytest.mark.parametrize(
    "before, after, flag",
    [
        (OBSERVED, OBSERVED, ""),
        (OBSERVED, OBSERVED, "--accept-changed-inputs"),
        ("1", "0", "--accept-changed-program"),
        ("1", "1", ""),
    ],
    ids=["observed", "observed afresh", "changed", "the same"],
)
def test_a_resume_prints_again_only_if_it_may_differ(
    start_job, tmp_path, monkeypatch, before, after, flag
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "gate").touch()
    first = start_job(OPTIONS, *script(tmp_path, GAUGE.replace("RAIN", before)), env=PYTHON_ENV)
    first.wait_for(lambda status: status["saved"] == 20 and "34 1" in first.stdout)
    interrupt_twice(first)
    (tmp_path / "gate").unlink()

    command = script(tmp_path, GAUGE.replace("RAIN", after))
    result = start_job(
        f"{OPTIONS} {flag}", *command, directory=first.directory, env=PYTHON_ENV
    ).finish()
    if before == after == "1":
        expected = [f"{number} 1" for number in range(35, 60)] + ["total 60"]
    elif not flag:
        expected = [f"{number} 0" for number in range(35, 60)] + ["total 35"]
    else:
        expected = [f"{number} 0" for number in range(20, 60)] + ["total 20"]
    assert result.status == 0 and result.stdout.splitlines() == expected
    assert ("replace any that were printed" in result.stderr) == (len(expected) > 30)


def test_a_resume_that_observes_the_same_repeats_no_line(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "gate").touch()
    command = script(tmp_path, GAUGE.replace("RAIN", "step.observe(lambda: 1)"))
    first = start_job(OPTIONS, *command, env=PYTHON_ENV)
    first.wait_for(lambda status: status["saved"] == 20 and "34 1" in first.stdout)
    interrupt_twice(first)
    (tmp_path / "gate").unlink()
    second = start_job(OPTIONS, *command, directory=first.directory, env=PYTHON_ENV).finish()
    assert second.status == 0, second.stderr
    expected = [f"{number} 1" for number in range(60)] + ["total 60"]
    assert (first.stdout + second.stdout).splitlines() == expected


def test_a_resume_takes_no_save_that_a_run_elsewhere_has_replaced(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    options = "--shape 2x3 --local 6 --save-every job=20 --save-every pod=1 --archive archive"

    def start(rain, flag="", **where):
        text = GAUGE.replace("RAIN", f"{rain}\n        for _ in step.pod.supersteps(1): pass")
        command = script(tmp_path, text.replace("== 35", "== 25") if rain else text)
        return start_job(f"{options} {flag}", *command, env=PYTHON_ENV, **where)

    (tmp_path / "gate").touch()
    first = start(1, "--cut-off-after 3 --no-respawn", directory=tmp_path / "here")
    first.wait_for(lambda status: status["saved"] == 20 and "24 1" in first.stdout)
    status = first.wait_for(
        lambda now: all(p["saved"] == 25 and p["protected"] for p in now["pods"])
    )
    one, another, _ = [m for m in status["machines"] if m["pod"] == 1]
    first.signal_machine(one)
    first.wait_for(lambda now: now["pods"][1]["rollbacks"] and now["pods"][1]["protected"])
    first.signal_machine(another)
    assert first.finish().status == 75 and list(first.directory.glob("m*/saves/*-superstep-24-*"))

    second = start(0, "--accept-changed-program", directory=tmp_path / "there")
    wait_until(lambda: "34 0" in second.stdout, "the gate")
    interrupt_twice(second)
    (tmp_path / "gate").unlink()

    last = start(0, directory=first.directory).finish()
    expected = [f"{number} 0" for number in range(20, 60)] + ["total 20"]
    lines = (second.stdout + last.stdout).splitlines()  # the last few may have been on their way
    assert last.status == 0 and list(dict.fromkeys(lines)) == expected


def test_a_take_over_that_made_no_save_repeats_no_line(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    command = program("heir"), "gate"
    (tmp_path / "gate").touch()
    old = start_job(OPTIONS, *command)
    old.wait_for(lambda status: status["saved"] == 20 and "34" in old.stdout)
    interrupt_twice(old)
    (tmp_path / "heir").touch()
    heir = start_job(f"{OPTIONS} --accept-changed-program", *command, directory=old.directory)
    wait_until(lambda: "34" in heir.stdout, "the gate")
    interrupt_twice(heir)
    (tmp_path / "gate").unlink()
    last = start_job(OPTIONS, *command, directory=old.directory).finish()
    assert (heir.stdout + last.stdout).split() == [str(number) for number in range(20, 60)]


def test_a_second_ctrl_c_repeats_no_line_however_slow_the_disks(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    options, command = "--shape 3 --local 3 --save-every job=5", [program("ticker"), "gate"]
    first = start_job(options, *command, env=slow_disks(tmp_path))
    wait_until(lambda: "8" in first.stdout.split(), "lines beyond the save that is being written")
    interrupt_twice(first)
    (tmp_path / "gate").touch()
    second = start_job(options, *command, directory=first.directory).finish()
    assert (first.stdout + second.stdout).split() == [str(number) for number in range(1000)]


def test_a_second_ctrl_c_waits_for_a_slow_record(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    options, command = "--shape 3 --local 3", [program("ticker"), "gate"]
    slow = tmp_path / "slow"
    first = start_job(options, *command, env={**slow_disks(slow), "HELD_SYNCS_OF": "/record"})
    wait_until(lambda: "3" in first.stdout.split(), "some lines")
    slow.touch()
    threading.Timer(5, slow.unlink).start()
    interrupt_twice(first)
    (tmp_path / "gate").touch()
    second = start_job(options, *command, directory=first.directory).finish()
    assert (first.stdout + second.stdout).split() == [str(number) for number in range(1000)]


def test_a_crash_of_the_printing_machine_splits_no_long_line(start_job, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    shell = ["sh", "-c", f'exec "$@" > {tmp_path}/pipe', "-"]
    options = "--shape 3 --local 3 --spares 1"
    job = start_job(options, program("chatter"), 100, 1, 20_000, prefix=shell)
    with (tmp_path / "pipe").open() as reader:
        status = job.wait_for_superstep(20)
        job.signal_machine(next(machine for machine in status["machines"] if machine["root"]))
        job.wait_for(lambda now: now["pods"][0]["rollbacks"] > 0)
        lines = reader.read().splitlines()
    assert list(dict.fromkeys(lines)) == [f"{number} {'x' * 20_000}" for number in range(100)]


def test_a_job_of_one_level_saves_nothing_beyond_what_is_read(start_job, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    shell = ["sh", "-c", f'exec "$@" > {tmp_path}/pipe', "-"]
    options = "--shape 3 --local 3 --spares 1 --save-every job=15"
    job = start_job(options, program("chatter"), 100, 1, 20_000, prefix=shell)
    with (tmp_path / "pipe").open() as reader:
        status = job.wait_for_superstep(20)
        time.sleep(3)  # in which a save that waits for another pod would be made to count
        assert job.status()["pods"][0]["saved"] == 0
        job.signal_machine(next(machine for machine in status["machines"] if machine["root"]))
        job.wait_for(lambda now: now["pods"][0]["rollbacks"] > 0)
        lines = reader.read().splitlines()
    assert list(dict.fromkeys(lines)) == [f"{number} {'x' * 20_000}" for number in range(100)]


@pytest.mark.parametrize("crashes", [False, True], ids=["calm", "with a crash"])
def test_a_stop_prints_nothing_beyond_its_save(start_job, tmp_path, monkeypatch, crashes):
    monkeypatch.chdir(tmp_path)
    options = "--shape 3 --local 3 --spares 1"
    job = start_job(options, program("ticker"), "gate", env=slow_disks(tmp_path / "slow"))
    status = job.wait_for(lambda now: now["superstep"] >= 3 and now["pods"][0]["protected"])
    (tmp_path / "slow").touch()
    job.launcher.terminate()
    time.sleep(3)  # in which the pod steps as far as it may
    if crashes:
        job.signal_machine(next(m for m in status["machines"] if m["pod"] == 0 and not m["root"]))
        job.wait_for(lambda now: now["pods"][0]["rollbacks"] > 0)
        time.sleep(2)  # the same
    (tmp_path / "slow").unlink()
    assert len(job.finish().stdout.split()) == job.status()["saved"]
