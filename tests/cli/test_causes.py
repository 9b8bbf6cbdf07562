"""No line is printed before the values that it rests on are on disk, and a resume replays them."""

import re
import shutil

import pytest
import zarr

from cli.halting import interrupt_twice, slow_disks
from local_cluster import run, wait_until
from scripted import PYTHON_ENV, script

# No two executions observe the same. The program stands at each step N that has a file `gate-N`.
DICE = """
    import os, time
    own, total = job.state("own", np.int64), job.state("total", np.int64)
    for step in job.supersteps(60):
        while os.path.exists(f"gate-{step.number}"):
            open(f"arrived-{step.number}", "w").close()
            time.sleep(0.01)
        for inner in step.pod.supersteps(2):
            throw = inner.observe(lambda: int.from_bytes(os.urandom(4), "little"))
            inner.set(own, inner.get(own) + throw)
        if job.rank == 0:
            step.print(step.number, step.get(total))
        step.sum(total, step.get(own))
        step.wait()
        if job.rank == 0:
            step.print(step.number, "gave", step.get(total))
"""
SIX = "--shape 2x4 --local 6 --save-every job=20"
UNSAVED = SIX.replace("job=20", "job=100")
REPLACES = "replace any that were printed"


@pytest.fixture
def dice(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    command = script(tmp_path, DICE)

    def start(options=SIX, name="job", gate=None, env=None):
        for old in tmp_path.glob("gate-*"):
            old.unlink()
        if gate:
            (tmp_path / f"gate-{gate}").touch()
        env = {**PYTHON_ENV, **(env or {})}
        return start_job(options, *command, directory=tmp_path / name, env=env)

    return start


def await_gate(job, gate):
    job.wait_for(lambda status: status["saved"] == 20 and f"\n{gate - 1} " in job.stdout)


def check_one_story(*outputs):
    """Each step begins with the total that the last one gave. A line may come twice."""
    lines = [line.split() for line in dict.fromkeys("".join(outputs).splitlines())]
    assert [int(words[0]) for words in lines] == [step for step in range(60) for _ in "ab"]
    assert [words[-1] for words in lines[1:-1:2]] == [words[-1] for words in lines[2::2]]


@pytest.mark.parametrize(
    "change",
    ["nothing", "more machines", "no protection", "the disks of pod 0", "all but the archive"],
)
def test_a_resume_after_a_power_cut_goes_on_with_what_was_printed(dice, tmp_path, change):
    options = f"{SIX} --archive archive" if change == "all but the archive" else SIX
    first = dice(options, gate=35)
    await_gate(first, 35)
    machines = first.status()["machines"]
    first.kill()
    if change == "more machines":
        options = options.replace("--local 6", "--local 8")
    if change == "no protection":
        options += " --protect off"
    for machine in machines:
        if change == "all but the archive" or (change.endswith("pod 0") and machine["pod"] == 0):
            shutil.rmtree(machine["dir"])
    second = dice(options).finish()
    assert second.status == 0 and "may differ" not in second.stderr, second.stderr
    check_one_story(first.stdout, second.stdout)
    assert not [*tmp_path.glob("job/*/.polder-causes"), *tmp_path.glob("archive/.polder-causes")]


def test_values_outlast_a_resume_that_is_cut_short_in_its_replay(dice, tmp_path):
    first = dice(gate=35)
    await_gate(first, 35)
    first.kill()
    second = dice(gate=25)
    wait_until((tmp_path / "arrived-25").exists, "the replay")
    second.kill()
    check_one_story(first.stdout, second.stdout, dice().finish().stdout)


def test_values_outlast_crashes_of_the_root_in_a_replay(dice, tmp_path):
    options = f"{SIX} --spares 1"
    first = dice(options, gate=35)
    await_gate(first, 35)
    first.kill()
    second = dice(options, gate=25)
    wait_until((tmp_path / "arrived-25").exists, "the replay")
    status = second.wait_for(lambda now: all(pod["protected"] for pod in now["pods"]))
    second.signal_machine(next(machine for machine in status["machines"] if machine["root"]))
    second.wait_for(lambda now: now["pods"][0]["rollbacks"] > 0)
    (tmp_path / "gate-25").unlink()
    check_one_story(first.stdout, second.finish().stdout)


@pytest.mark.parametrize("fate", ["removed", "damaged"])
def test_a_resume_that_lacks_the_values_says_so_and_prints_again(dice, tmp_path, fate):
    first = dice(gate=35)
    await_gate(first, 35)
    interrupt_twice(first)
    logs = list(first.directory.glob("m*/.polder-causes/*"))
    assert len(logs) == 3
    for log in logs:
        log.unlink() if fate == "removed" else log.write_bytes(log.read_bytes()[:50])
    second = dice().finish()
    assert second.status == 0 and REPLACES in second.stderr
    kept = first.stdout[: first.stdout.index("\n19 gave") + 1]
    check_one_story(kept, second.stdout)


def test_it_says_so_also_if_the_mark_of_the_last_line_is_lost_with_them(dice):
    first = dice(UNSAVED, gate=35)
    wait_until(lambda: "\n34 " in first.stdout, "lines")
    first.kill()
    shutil.rmtree(first.directory / "m0")
    for log in first.directory.glob("m*/.polder-causes/*"):
        log.unlink()
    second = dice(UNSAVED).finish()
    assert second.status == 0 and REPLACES in second.stderr
    check_one_story(second.stdout)


def last_line_on(disk):
    """The round of its mark. In CBOR a number below 24 is the one byte after its key."""
    record = disk / "record"
    return record.read_bytes().partition(b"last_line")[2][0] if record.exists() else 0


def copy_over(source, target):
    assert run("cp", "-aT", source, target).status == 0


def cut_at(dice, gate):
    """Cuts the power once all six machines, which are all voters, have marked the last line."""
    job = dice(UNSAVED, gate=gate)
    wait_until(lambda: f"\n{gate - 1} " in job.stdout, "lines")
    disks = [job.directory / f"m{number}" for number in range(6)]
    wait_until(lambda: min(map(last_line_on, disks)) >= gate, "the mark")
    job.kill()
    return job


def test_the_mark_outlasts_the_disk_of_the_root(dice):
    first = cut_at(dice, 9)
    shutil.rmtree(first.directory / "m0")
    second = dice(UNSAVED).finish()
    assert second.status == 0 and REPLACES not in second.stderr
    assert second.stdout.startswith("8 gave")
    check_one_story(first.stdout, second.stdout)


def test_a_resume_says_so_if_all_holders_of_the_values_were_restored(dice, tmp_path):
    folder = cut_at(dice, 3).directory
    assert len([*folder.glob("m*/.polder-causes")]) == 3
    copy_over(folder, tmp_path / "backup")
    cut_at(dice, 9)
    # If the root dies a moment before the others, its successor gives the log to one more disk.
    for name in [log.parent.name for log in folder.glob("m*/.polder-causes")]:
        shutil.rmtree(folder / name)
        (tmp_path / "backup" / name).rename(folder / name)
    last = dice(UNSAVED).finish()
    assert last.status == 0 and REPLACES in last.stderr
    check_one_story(last.stdout)


def test_a_resume_says_once_that_a_backup_was_copied_over_later_runs(dice, tmp_path):
    copy_over(cut_at(dice, 3).directory, tmp_path / "backup")
    cut_at(dice, 6)
    copy_over(tmp_path / "backup", cut_at(dice, 9).directory)
    restored = cut_at(dice, 6)
    assert REPLACES in restored.stderr
    last = dice(UNSAVED).finish()
    assert last.status == 0 and REPLACES not in last.stderr
    check_one_story(restored.stdout, last.stdout)


def test_a_resume_says_so_if_a_backup_was_copied_over_another_restored_one(dice, tmp_path):
    folder = cut_at(dice, 3).directory
    copy_over(folder, tmp_path / "older")
    cut_at(dice, 6).directory.rename(tmp_path / "newer")
    copy_over(tmp_path / "older", folder)
    cut_at(dice, 9)
    copy_over(tmp_path / "newer", folder)
    assert REPLACES in cut_at(dice, 12).stderr


def mark_of_causes_on(disk):
    """The length of the log, which is the first string of 20 digits after the entry's name."""
    record = disk / "record"
    mark = record.exists() and re.search(rb"(?s)output\.causes.*?(\d{20})", record.read_bytes())
    return int(mark[1]) if mark else 0


def test_a_resume_drops_frames_whose_values_the_restored_holders_lack(
    start_job, tmp_path, monkeypatch
):
    body = """
        import os, time
        a = job.array("a", 8, np.int64)
        output = polder.zarr.Output(job, a, "out.zarr", ["time", "x"])
        for epoch in job.supersteps(3):
            while os.path.exists(f"gate-{epoch.number}"):
                open(f"arrived-{epoch.number}-{job.rank}", "w").close()
                time.sleep(0.01)
            if epoch.observe(lambda: os.path.exists("gate-2")):
                output.write()
    """
    monkeypatch.chdir(tmp_path)
    disks = [tmp_path / f"job/m{number}" for number in range(6)]
    command = script(tmp_path, body)

    def start():
        return start_job(UNSAVED, *command, directory=tmp_path / "job", env=PYTHON_ENV)

    def cut_after_frame(number):
        before = max(map(mark_of_causes_on, disks))
        job = start()
        wait_until((tmp_path / f"arrived-{number}-0").exists, "the frame")
        wait_until(lambda: min(map(mark_of_causes_on, disks)) > before, "its mark")
        job.kill()
        (tmp_path / f"gate-{number}").unlink()
        assert len(zarr.load("out.zarr/a")) == number

    for gate in "gate-1", "gate-2":
        (tmp_path / gate).touch()
    cut_after_frame(1)
    copy_over(tmp_path / "job", tmp_path / "backup")
    cut_after_frame(2)
    for disk in disks:
        if (disk / ".polder-causes").exists():
            shutil.rmtree(disk)
            (tmp_path / "backup" / disk.name).rename(disk)
    last = start().finish()
    assert last.status == 0 and REPLACES in last.stderr, last.stderr
    assert not (tmp_path / "out.zarr/a/.zarray").exists()


def test_lines_wait_for_the_disks_and_steps_do_not(dice, tmp_path):
    (tmp_path / "slow").touch()
    env = {**slow_disks(tmp_path / "slow"), "HELD_SYNCS_OF": "/.polder-causes/"}
    job = dice(gate=15, env=env)
    wait_until((tmp_path / "arrived-15").exists, "fifteen steps")
    assert job.stdout == ""
    (tmp_path / "slow").unlink()
    wait_until(lambda: "\n14 " in job.stdout, "their lines")
    (tmp_path / "gate-15").unlink()
    check_one_story(job.finish().stdout)


def test_the_lines_before_a_failure_are_printed(start_job, tmp_path):
    body = """
        import time
        for step in job.supersteps(10):
            step.observe(time.time)
            assert step.number < 5 or job.rank != 2
            if job.rank == 0:
                step.print(step.number)
            step.max(job_wide, 1)
    """
    command = script(tmp_path, '\n        job_wide = job.state("all", np.int64)' + body)
    result = start_job("--shape 3 --local 3", *command, env=PYTHON_ENV).finish()
    assert (result.status, result.stdout.split()) == (1, list("01234"))
