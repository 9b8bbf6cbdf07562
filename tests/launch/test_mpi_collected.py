"""`--collect` of an MPI program's files, which a replay does not write again."""

import signal

import pytest

from lab import HEAD, Ssh
from local_cluster import wait_until
from mpi_programs import build, needs_image, wait_for_work

pytestmark = needs_image


@pytest.fixture
def ssh(lab):
    return Ssh(lab)


@pytest.fixture
def launch(lab, ssh, start_job):
    program = build(lab.shared, "polder-mpicxx", "collected.cpp")

    def start(case, gap=1000000, more=(), spares=1):
        (lab.work / "hosts").write_text("\n".join(lab.names[: 3 + spares]))
        options = f"--shape 3 --spares {spares} --hosts hosts --collect results"
        options += f" --save-every job={gap}"
        words = [*options.split(), *more, "--env", "GATES", "--ssh", ssh.command]
        how = {"env": {"GATES": str(lab.shared)}, "prefix": lab.on(HEAD)}
        return start_job(words, program, case, directory=lab.work / "job", **how)

    return start


def results_of(lab, job):
    (lab.shared / "gate-fault").touch()
    assert job.finish().status == 0, job.stderr
    return {path.name: path.read_text() for path in lab.work.glob("results/[!.]*")}


def lose_rank_2(lab, job):
    machines = job.wait_for(lambda now: now["pods"] and now["pods"][0]["protected"])["machines"]
    lab.power_off(next(one["id"] for one in machines if 2 in (w["rank"] for w in one["workers"])))
    job.wait_for(lambda now: now["pods"][0]["rollbacks"])


@pytest.mark.parametrize("after_a_save", ["", "_and_run_a_command", "_and_look"])
def test_a_moved_rank_does_not_replace_a_later_file(lab, launch, after_a_save):
    job = launch("take_turns" + after_a_save, 50) if after_a_save else launch("take_turns")
    wait_until(lambda: "at fault" in job.stdout, "the gate")
    if after_a_save:
        wait_for_work(job)
    lose_rank_2(lab, job)
    assert results_of(lab, job) == {"warning": "final"}


def test_a_command_in_the_background_is_waited_for(lab, launch):
    assert results_of(lab, launch("pack_in_the_background")) == {"packed": "begunended"}


def test_the_last_files_before_a_power_cut_arrive(lab, ssh, launch):
    job = launch("frames", spares=0)
    wait_until(lambda: "at fault" in job.stdout, "some frames")
    lab.power_off_all()
    job.kill()
    for host in lab.names:
        lab.power_on(host)
        ssh.serve(host)
    assert results_of(lab, launch("frames", spares=0)) == {
        str(number): "x" for number in range(180)
    }


@pytest.mark.parametrize("ending", ["stop", "halt"])
def test_what_a_command_writes_after_a_stop_arrives(lab, launch, ending):
    job = launch(f"pack_after_the_{ending}", spares=0)
    wait_until((lab.shared / "begun").exists, "the command")
    if ending == "stop":
        wait_until(lambda: "at fault" in job.stdout, "the gate")
    job.launcher.send_signal(signal.SIGTERM if ending == "stop" else signal.SIGUSR2)
    assert job.finish().status == 75
    (lab.shared / "pack").touch()
    wait_until(lambda: any((lab.disk(h) / "results/packed").exists() for h in lab.names), "it")
    assert results_of(lab, launch(f"pack_after_the_{ending}", spares=0)) == {"packed": "whole"}


def test_a_folder_is_not_renamed_without_the_files_on_a_lost_host(lab, launch):
    job = launch("rename_large_frames", 50)
    wait_until(lambda: "at fault" in job.stdout, "the gate")
    wait_for_work(job)
    lose_rank_2(lab, job)
    (lab.shared / "gate-fault").touch()
    assert job.finish().status == 1 and "goes on with results/draft/frame" in job.stderr


def test_a_long_command_needs_no_shared_folder(lab, launch):
    assert results_of(lab, launch("run_a_long_command", more=["--hung-after", "2"])) == {}


def test_one_that_is_not_collected_is_renamed_without_them(lab, launch):
    job = launch("rotate_large_restarts", 50)
    wait_until(lambda: "at fault" in job.stdout, "the gate")
    wait_for_work(job)
    lose_rank_2(lab, job)
    assert results_of(lab, job) == {"end": "x"}


@pytest.mark.xfail(strict=True, reason="collect-waits-for-ever-for-a-background-monitor")
def test_a_command_that_writes_no_result_is_not_waited_for(lab, launch):
    job = launch("leave_a_monitor")
    wait_until(lambda: "left running" in job.stderr or job.launcher.poll() is not None, "the end")
    results_of(lab, job)
    assert "left running" not in job.stderr
