"""What cannot be repaired ends at the last job save, and the same command goes on from there."""

import contextlib
import re
import shutil
import signal
import subprocess

import pytest

from faults.injuries import (
    HALTED,
    corrupt,
    crash,
    members,
    polder,
    signal_all,
    vanish,
    wait_for_halt,
    wait_until_protected,
    wait_until_whole,
    wipe,
)
from local_cluster import wait_until
from scripted import PYTHON_ENV, script

SAVING = "--save-every job=10 --cut-off-after 5"


def resume(mixer, job, saved, **how):
    origin = job.status()["saved_in_memory"]
    resumed = job.again()
    mixer.finish(resumed, earlier=job.stdout, **how)
    assert resumed.status()["resumed_from"] == origin >= saved


@pytest.mark.parametrize("lose", [crash, vanish])
@pytest.mark.parametrize("pod, count", [(0, 2), (1, 2), (0, 3), (1, 3)])
def test_losing_both_copies_or_a_whole_pod(start_mixer, lose, pod, count):
    mixer, job = start_mixer("2x3", f"{SAVING} --save-every pod=1 --spares 2")
    status = wait_until_whole(job, saved=10)
    # Just after a job save a pod can rebuild anything, so the fault comes a little later.
    status = job.wait_for(lambda now: now["superstep"] - now["saved"] in range(2, 7))
    lose(members(status, pod)[-count:])
    saved = wait_for_halt(job)
    assert saved >= status["saved"]
    resume(mixer, job, saved, printer_lost=(pod, count) == (0, 3))


@pytest.mark.parametrize("spares", [0, 1])
@pytest.mark.parametrize("archived", [False, True])
def test_a_halt_names_only_what_the_disks_still_have(start_mixer, tmp_path, spares, archived):
    options = f"{SAVING} --spares {spares} --no-respawn"
    mixer, job = start_mixer("3", options + archived * f" --archive {tmp_path / 'archive'}")
    lost = members(wait_until_whole(job, saved=10), 0)
    vanish(lost)  # so that the disks are gone before the launcher sees the agents die
    crash(lost)
    result = job.finish()
    assert result.status == HALTED
    last_line = result.stderr.splitlines()[-1]
    if spares and not archived:  # the spare's record still names the job save
        assert "nothing can be resumed. Pass --start-over" in last_line
        assert job.again().finish().status == 2
        return
    resumed = job.again()
    origin = wait_until_whole(resumed)["resumed_from"]
    if archived:
        assert origin >= 10 and re.findall(r"superstep (\d+)", last_line)[0] == str(origin)
    else:
        assert origin is None and "superstep" not in last_line
        assert "nothing can be resumed. The same command starts from the beginning" in last_line


def test_a_run_says_so_if_its_job_save_was_wiped_after_the_halt(start_mixer):
    mixer, job = start_mixer("3")
    machines = members(wait_until_whole(job), 0)
    stop(job)
    wipe(machines)
    second = job.again()
    mixer.finish(second)
    assert "job save is on none of these disks, so the job starts anew" in second.stderr
    assert "anew" not in job.again().finish().stderr


def test_a_halt_says_when_parts_of_its_job_save_are_lost(start_mixer):
    _, job = start_mixer("3x3", f"{SAVING} --no-respawn")
    status = wait_until_whole(job, saved=10)
    crash(members(status, 1) + members(status, 2))
    assert "nothing can be resumed. Pass --start-over" in job.finish().stderr.splitlines()[-1]
    assert job.status()["saved"] == 0
    assert job.again().finish().status == 2


def test_a_pod_that_is_down_to_one_machine_halts_if_no_spare_comes(start_mixer):
    mixer, job = start_mixer("2x3", f"{SAVING} --no-respawn")
    first, second, _ = members(wait_until_whole(job, saved=10), 1)
    crash([first])
    wait_until_protected(job, without=[first])
    crash([second])
    saved = wait_for_halt(job)
    assert "no spare came" in job.stderr
    resume(mixer, job, saved)


def test_what_a_halt_wrote_gives_way_to_a_job_save_at_once(start_mixer):
    options = "--save-every job=100000 --save-every pod=1 --cut-off-after 5 --no-respawn"
    mixer, job = start_mixer("2x3", options)
    job.wait_for(lambda now: now["pods"] and now["superstep"] >= 3)
    first, second, _ = members(wait_until_whole(job), 1)
    crash([first])
    wait_until_protected(job, without=[first])
    crash([second])
    assert job.finish().status == HALTED
    assert job.status()["saved"] == 0
    origin = job.status()["saved_in_memory"]
    assert origin > 0

    resumed = job.again()
    status = wait_until_whole(resumed, saved=origin)
    resumed.kill()
    wipe(members(status, 1))
    last = job.again()
    mixer.finish(last, earlier=job.stdout + resumed.stdout, printer_lost=True)
    assert last.status()["resumed_from"] == status["saved"] > origin


def test_a_second_silent_crash_is_not_waited_for_if_disks_have_the_save(start_mixer):
    never = "--save-every job=100000 --save-every pod=100000"
    mixer, job = start_mixer("2x3", f"{never} --cut-off-after 600 --spares 2")
    saved = stop(job)
    resumed = job.again()
    lost = members(wait_until_whole(resumed, saved=saved), 1)[1:]
    vanish(lost)
    wait_until_whole(resumed, without=lost)
    mixer.finish(resumed, earlier=job.stdout)


@pytest.mark.parametrize("interval", [1, 10])
def test_a_power_cut_everywhere(start_mixer, interval):
    mixer, job = start_mixer("2x3", f"--save-every job={interval}")
    saved = wait_until_whole(job, saved=20)["saved"]
    job.kill()
    status = job.status()
    assert status["state"] == "halted" and status["saved"] >= saved
    resume(mixer, job, status["saved"], printer_lost=True)


def stop(job):
    before = job.wait_for_superstep(3)["superstep"]
    assert polder("stop", job).status == 0
    saved = wait_for_halt(job)
    assert saved > before
    return saved


def test_stop_loses_no_work_and_repeats_no_line(start_mixer):
    mixer, job = start_mixer("2x3", "--spares 1")
    saved = stop(job)
    second = job.again()
    second.wait_for_superstep(saved + 5)
    second.launcher.send_signal(signal.SIGTERM)
    saved = wait_for_halt(second)
    third = job.again()
    mixer.finish(third, earlier=job.stdout + second.stdout)
    assert third.status()["resumed_from"] == saved


def test_a_stop_begins_no_job_save_after_its_own(start_mixer):
    _, job = start_mixer("2x3", "--save-every job=1")
    saved = stop(job)
    names = [path.name for path in job.directory.glob("m*/saves/*")]
    assert max(int(re.findall(r"superstep-(\d+)", name)[0]) for name in names) == saved


def test_a_resume_with_old_empty_and_corrupt_disks(start_mixer, tmp_path):
    mixer, job = start_mixer("3x3", "--no-respawn")
    old, empty, bad = (job.directory / members(wait_until_whole(job), p)[1]["id"] for p in range(3))
    first_save = stop(job)
    shutil.copytree(old, tmp_path / "old")
    second = job.again()
    second.wait_for_superstep(first_save + 5)
    saved = stop(second)

    shutil.rmtree(old)
    shutil.copytree(tmp_path / "old", old)
    shutil.rmtree(empty)
    corrupt(bad)
    third = job.again()
    mixer.finish(third, earlier=job.stdout + second.stdout)
    assert third.status()["resumed_from"] == saved


def test_a_local_resume_needs_no_majority_of_disks(start_mixer):
    mixer, job = start_mixer("2x3")
    status = wait_until_whole(job)
    saved = stop(job)
    for machine in members(status, 0):
        shutil.rmtree(machine["dir"])
    resume(mixer, job, saved)


def test_a_resume_never_starts_from_scratch_unasked(start_mixer):
    mixer, job = start_mixer("2x3")
    saved = stop(job)
    for path in job.directory.glob("m*/saves/*-seat-4"):
        path.unlink()
    files = sorted(job.directory.glob("m*/saves/*"))
    refused = job.again().finish()
    assert refused.status == 2 and f"superstep {saved}" in refused.stderr
    assert files and sorted(job.directory.glob("m*/saves/*")) == files
    mixer.finish(job.again("--start-over"))


def test_a_resume_refuses_a_changed_program_shape_or_input(start_job, start_mixer, tmp_path):
    rain = tmp_path / "rain.dat"
    drizzle = "drizzle" * 1_000_000  # too much for the job to keep a copy
    rain.write_text(drizzle)
    mixer, job = start_mixer("2x3", "", "--input", rain)
    saved = stop(job)

    def refusal(options, *command):
        result = start_job(options, *command, directory=job.directory).finish()
        assert result.status in (1, 2) and result.stdout == ""
        return result.stderr.splitlines()[-1]

    rebuilt = tmp_path / "mixer"
    shutil.copy(mixer.command[0], rebuilt)
    with rebuilt.open("ab") as file:
        file.write(b"\0")
    assert "program changed" in refusal("--shape 2x3 --local 6", rebuilt, *mixer.command[1:])
    assert "shape changed" in refusal("--shape 2x4 --local 6", *mixer.command)
    rain.write_text(drizzle[:-1] + "!")
    assert "rain.dat" in refusal("--shape 2x3 --local 6", *mixer.command)
    rain.write_text(drizzle)
    resume(mixer, job, saved)


def test_resume_attempts_resume_unattended_until_they_run_out(start_mixer):
    mixer, job = start_mixer("2x3", f"{SAVING} --resume-attempts 2")
    saved = 0
    for attempt in range(3):
        wait_until(lambda: job.stderr.count("Resuming") == attempt, "a resume")
        status = wait_until_whole(job, saved=saved + 10)
        saved = status["saved"]
        crash(members(status, 1))
    resume(mixer, job, wait_for_halt(job))


@pytest.fixture
def mount_small_disk(as_root):
    mounted = []

    def mount(folder):
        folder.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", folder], check=True)
        mounted.append(folder)

    yield mount
    for folder in mounted:
        subprocess.run(["umount", "--lazy", folder], check=True)


def fill(folder):
    with (folder / "ballast").open("ab") as ballast:
        subprocess.run(["cat", "/dev/zero"], stdout=ballast, stderr=subprocess.DEVNULL)


def test_one_machines_full_disk_halts_nothing(mount_small_disk, start_mixer, tmp_path):
    folder = tmp_path / "job0" / "m4"
    mount_small_disk(folder)
    mixer, job = start_mixer("2x3", SAVING)
    wait_until_whole(job, saved=10)
    while "No space left" not in job.stderr and job.launcher.poll() is None:
        fill(folder)
    mixer.finish(job)


def test_a_full_disk_halts_and_loses_nothing(mount_small_disk, start_mixer, tmp_path):
    folder = tmp_path / "job0"
    mount_small_disk(folder)
    mixer, job = start_mixer("2x3", SAVING)
    saved = wait_until_whole(job, saved=10)["saved"]
    while job.launcher.poll() is None:
        fill(folder)
    result = job.finish()
    assert result.status == HALTED and "No space left" in result.stderr.splitlines()[-1]

    (folder / "ballast").unlink()
    resumed = job.again()
    mixer.finish(resumed, earlier=job.stdout)
    assert resumed.status()["resumed_from"] >= saved


@pytest.mark.parametrize("prints", [True, False], ids=["lines", "the finish"])
def test_a_full_disk_has_room_for_the_last_record(mount_small_disk, start_job, tmp_path, prints):
    folder, gate = tmp_path / "disk", tmp_path / "gate"
    mount_small_disk(folder)
    body = f"""
        import os, time
        for step in job.supersteps(2000 if {prints} else 3):
            while step.number == 2 and not os.path.exists("{gate}"):
                time.sleep(0.01)
            if {prints}:
                step.print(step.number)
        """
    command = script(tmp_path, body)
    options = "--shape 1 --save-every job=2" if not prints else "--shape 1"
    job = start_job(options, *command, directory=folder / "job", env=PYTHON_ENV)
    job.wait_for(lambda now: "1" in job.stdout if prints else now["saved"] == 2)
    ballast = ["sh", "-c", f"cat /dev/zero >> {folder}/ballast"]
    subprocess.run(ballast, stderr=subprocess.DEVNULL)
    gate.touch()
    while job.launcher.poll() is None:
        subprocess.run(ballast, stderr=subprocess.DEVNULL)
    first = job.finish()
    (folder / "ballast").unlink()

    second = start_job(options, *command, directory=job.directory, env=PYTHON_ENV).finish()
    assert first.status in (0, HALTED) and second.status == 0, second.stderr
    assert ("already finished" in second.stderr) == (first.status == 0)
    assert (first.stdout + second.stdout).split() == [str(n) for n in range(2000 if prints else 0)]


def test_a_halt_names_its_cause_although_no_new_file_can_be_made(start_mixer):
    _, job = start_mixer("2x3", SAVING)
    status = wait_until_whole(job, saved=10)

    def block_reports(draft):
        with contextlib.suppress(FileExistsError):
            draft.mkdir()
        return draft.is_dir()

    for machine in status["machines"]:
        draft = job.directory / machine["id"] / "status.new"
        wait_until(lambda: block_reports(draft), "a gap between two reports")
    job.launcher.send_signal(signal.SIGTERM)
    result = job.finish()
    assert result.status == HALTED and "asked to stop" in result.stderr.splitlines()[-1]


@pytest.mark.parametrize("flaw", ["random", "hidden-state", "unsent"])
def test_a_program_that_replays_differently_fails(start_mixer, flaw):
    options = "--spares 1 --save-every job=10000 --save-every pod=100"
    _, job = start_mixer("2x3", options, "--flaw", flaw)
    status = job.wait_for(
        lambda now: now["pods"]
        and now["pods"][1]["saved"] > 0
        and now["pods"][1]["superstep"] - now["pods"][1]["saved"] in range(15, 50)
    )
    signal_all(members(status, 1)[1:2], signal.SIGKILL)
    result = job.finish()
    assert result.status == 1 and "not deterministic" in result.stderr.splitlines()[-1]
