"""`--collect` after the launching machine has lost its folders, or got them back from a backup."""

import os
import shutil
import signal
import subprocess

import pytest

from lab import HEAD, Ssh, stand_in_of
from launch.collected import BOOKS
from local_cluster import program, wait_until

STEPS = range(300)


@pytest.fixture
def launch(lab, start_job, ticker):
    flags = ["--shape", "3", "--collect", "results", "--hosts", "hosts", "--ssh", Ssh(lab).command]

    def start(name, *options, hosts="abc", gate=ticker.command[1]):
        (lab.work / "hosts").write_text("\n".join(hosts) + "\n")
        command = [program("scribe"), gate]
        return start_job(
            [*flags, *options], *command, directory=lab.work / name, prefix=lab.on(HEAD)
        )

    return start


def frames_in(*folders):
    return {path.relative_to(one) for one in folders for path in one.glob("results/[012]/*")}


def files_in(folder):
    paths = [path for path in (folder / "results").rglob("[!.]*") if path.is_file()]
    paths = [path for path in paths if BOOKS not in path.parts]
    return {str(path.relative_to(folder / "results")): path.read_text() for path in paths}


def wrong_files(lab):
    """Those of a whole job that the launching machine lacks, or has with other bytes."""
    frames = {f"{r}/{n}": "x" * (1 if n % 20 else 400_000) + str(n) for r in "012" for n in STEPS}
    expected = {**frames, "latest": "299", **{f"final-{rank}": "300" for rank in "012"}}
    found = files_in(lab.work)
    return [name for name in {*expected, *found} if expected.get(name) != found.get(name)]


def options_for(lab, keeper):
    folder = (lab.work if keeper == "scratch" else lab.shared) / keeper
    return [f"--{keeper}", str(folder)] if keeper != "dir" else []


def lose_launcher(lab, job):
    machines = job.wait_for_superstep(3)["machines"]
    wait_until(lambda: frames_in(lab.work), "a collected frame")
    for pid in [job.launcher.pid, *(stand_in_of(job, one) for one in machines)]:
        os.kill(pid, signal.SIGKILL)
    for disk in map(lab.disk, "abc"):
        wait_until(lambda: len(frames_in(disk) - frames_in(lab.work)) > 2, "frames that are due")


def wait_for_agents_to_end(lab):
    for host in "abc":
        wait_until(lambda: "--job-dir" not in lab.run(host, "ps", "-eww", "-o", "args"), "the end")


def stop_on_the_hosts(lab, keeper):
    disk = "scratch/disk0" if keeper == "scratch" else "job/disk0"
    lab.run("a", program("polder"), "stop", "--dir", disk)
    wait_for_agents_to_end(lab)


@pytest.mark.parametrize(
    "keeper, name, loses_results",
    [("scratch", "other", False), ("scratch", "job", True), ("archive", "other", False)],
)
def test_all_results_arrive_after_the_launchers_folders_were_lost(
    lab, launch, ticker, keeper, name, loses_results
):
    options = options_for(lab, keeper)
    disks = [lab.disk(host) for host in "abc"]
    first = launch("job", *options)
    lose_launcher(lab, first)
    stop_on_the_hosts(lab, keeper)
    shutil.rmtree(first.directory)
    marker = min(lab.work.glob("results/.polder-collect-*"))
    (lab.work / "results/1").mkdir(exist_ok=True)
    (lab.work / f"results/1/.draft-{marker.name}-b").touch()  # as if a file was on its way
    if loses_results:
        shutil.rmtree(lab.work / "results")

    again = launch(name, *options)
    ticker.finish(again)
    assert again.status()["resumed_from"] > 0
    assert frames_in(lab.work) == frames_in(*disks)


@pytest.mark.parametrize("keeper, name", [("dir", "job"), ("archive", "other")])
def test_a_job_that_finished_unseen_is_collected_to_a_new_machine(
    lab, launch, ticker, keeper, name
):
    first = launch("job", *options_for(lab, keeper))
    lose_launcher(lab, first)
    ticker.release()
    wait_for_agents_to_end(lab)
    for folder in first.directory, lab.work / "results":
        shutil.rmtree(folder)
    ticker.finish(launch(name, *options_for(lab, keeper)))
    assert not wrong_files(lab)


@pytest.mark.parametrize("keeper, name, hosts", [("dir", "job", "abd"), ("archive", "other", "d")])
def test_a_lost_dir_does_not_hide_a_host_that_is_left_out(lab, launch, ticker, keeper, name, hosts):
    options = options_for(lab, keeper)
    first = launch("job", *options)
    lose_launcher(lab, first)
    stop_on_the_hosts(lab, keeper)
    shutil.rmtree(first.directory)
    ticker.release()
    result = launch(name, *options, hosts=hosts).finish()
    absent = ", ".join(sorted(set("abc") - set(hosts)))
    assert wrong_files(lab)
    assert result.status == 1 and f"in results on {absent}." in result.stderr
    again = launch(name, *options, hosts="abcd").finish()
    assert "in results on" not in again.stderr and not wrong_files(lab)


def test_the_loss_of_every_folder_does_not_hide_the_hosts_that_are_left_out(lab, launch, ticker):
    options = options_for(lab, "archive")
    stop_with_a_save(launch("job", *options))
    for folder in "job", "results":
        shutil.rmtree(lab.work / folder)
    ticker.release()
    result = launch("other", *options, hosts="d").finish()
    assert result.status == 1 and "in results on a former host of pod 0." in result.stderr
    waiver = lab.work / result.stderr.split()[-1]
    waiver.touch()
    assert launch("other", *options, hosts="d").finish().status == 0
    waiver.unlink()
    ticker.finish(launch("other", *options, hosts="abcd"))
    assert not wrong_files(lab)


def back_up_and_go_on(lab, job):
    wait_until(lambda: frames_in(lab.work) and (lab.work / "results/latest").exists(), "a round")
    drafts = shutil.ignore_patterns(".d*", ".????????", "*.partial")
    shutil.copytree(lab.work / "results", lab.work / "backup", ignore=drafts)
    job.wait_for_superstep(job.wait_for_superstep(1)["superstep"] + 5)


def restore(lab, command):
    subprocess.run(command, shell=True, cwd=lab.work, check=True)


IN_PLACE = "rm -r results/*; cp -a backup/. results"
WITH_NEW_TIMES = "rm -r results; cp -r backup results"
WITHOUT_ITS_MANIFEST = "cp -r backup/* results"


@pytest.mark.parametrize(
    "when, command",
    [
        ("finished", IN_PLACE),
        ("finished", WITH_NEW_TIMES),
        ("finished", WITHOUT_ITS_MANIFEST),
        ("stopped", IN_PLACE),
        ("running", IN_PLACE),
    ],
)
def test_a_folder_from_a_backup_is_brought_up_to_date(lab, launch, ticker, when, command):
    job = launch("job")
    back_up_and_go_on(lab, job)
    if when == "finished":
        ticker.finish(job)
    elif when == "stopped":
        job.launcher.terminate()
        assert job.finish().status == 75
    else:
        wait_until(
            lambda: len(frames_in(lab.work)) > len(list(lab.work.glob("backup/*/*"))) + 9, "more"
        )
        command = "rm results/*/[0-9]; cp -a backup/0 results"  # which spares the drafts
    restore(lab, command)
    ticker.finish(job if when == "running" else launch("job"))
    assert not wrong_files(lab)


def test_the_same_command_leaves_edited_results_alone(lab, launch, ticker):
    ticker.finish(launch("job"))
    edited = next(lab.work.glob("results/*/[0-9]"))
    edited.write_text("the user's")
    ticker.finish(launch("job"))
    assert edited.read_text() == "the user's"


def test_the_same_command_keeps_a_file_that_was_moved_over_a_result(lab, launch, ticker):
    (lab.work / "mine").write_text("the user's")
    ticker.finish(launch("job"))
    (lab.work / "mine").rename(lab.work / "results/latest")
    ticker.finish(launch("job"))
    assert (lab.work / "results/latest").read_text() == "the user's"
    assert wrong_files(lab) == ["latest"]


def test_a_folder_from_a_backup_does_not_hide_a_host_that_is_left_out(lab, launch, ticker):
    job = launch("job")
    back_up_and_go_on(lab, job)
    ticker.finish(job)
    assert launch("job", hosts="abd").finish().status == 0
    restore(lab, IN_PLACE)
    result = launch("job", hosts="abd").finish()
    assert result.status == 1 and "in results on c." in result.stderr
    ticker.finish(launch("job"))
    assert not wrong_files(lab)


def stop_with_a_save(job):
    job.wait_for_superstep(3)
    job.launcher.terminate()
    assert job.finish().status == 75


def test_a_removed_result_is_owed_by_the_host_with_its_last_version(lab, launch, ticker):
    options = options_for(lab, "archive")
    stop_with_a_save(launch("job", *options))
    ticker.finish(launch("job", *options, hosts="d"))
    assert launch("job", *options).finish().status == 0
    for removed in "latest", "0/299":  # the other hosts have an early `latest`
        (lab.work / "results" / removed).unlink()
        result = launch("job", *options).finish()
        assert result.status == 1 and "in results on d." in result.stderr
        ticker.finish(launch("job", *options, hosts="abcd"))
        assert not wrong_files(lab)


def test_a_finished_jobs_command_leaves_another_jobs_save_noted(lab, launch, ticker):
    options = options_for(lab, "archive")
    ticker.finish(launch("job", *options))
    stop_with_a_save(launch("job", hosts="d", gate="other"))
    (lab.work / "results/so_far").mkdir()
    (lab.work / "results/so_far/.until-finished").touch()
    result = launch("job", *options, hosts="abcd").finish()
    assert result.status == 0 and "already finished" in result.stderr
    assert (lab.work / "results/so_far").exists()
    (lab.work / "other").touch()
    result = launch("job", gate="other").finish()
    assert result.status == 2 and "no host that answers has a part of it" in result.stderr


def test_a_saved_job_that_finished_unseen_is_no_longer_noted(lab, launch, ticker):
    job = launch("job", "--save-every", "job=2")
    note = job.directory / ".polder-machines"
    wait_until(lambda: note.exists() and note.read_text().startswith("3"), "a noted save")
    lose_launcher(lab, job)
    ticker.release()
    wait_for_agents_to_end(lab)
    (lab.work / "results/so_far").mkdir()
    (lab.work / "results/so_far/.until-finished").touch()
    assert "already finished" in launch("job").finish().stderr
    assert not (lab.work / "results/so_far").exists()
    ticker.finish(launch("job", hosts="d"))


def test_results_that_were_moved_away_do_not_come_back_with_another_job(lab, launch, ticker):
    ticker.finish(launch("job"))
    shutil.rmtree(lab.work / "results")
    assert launch("job", "--archive", "unshared").finish().status == 2
    assert not files_in(lab.work)


def test_a_host_whose_scratch_folder_was_cleared_sends_its_files(lab, launch, ticker):
    first = launch("job")
    lose_launcher(lab, first)
    stop_on_the_hosts(lab, "dir")
    for folder in first.directory, lab.disk("c") / "job":
        shutil.rmtree(folder)
    ticker.finish(launch("job"))
    assert not wrong_files(lab)
