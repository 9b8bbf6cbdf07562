"""Nobody leaves with a last copy, and a stop that was asked for stays stopped."""

import signal
import subprocess
import time

import pytest

from faults.injuries import (
    HALTED,
    crash,
    members,
    polder,
    spares,
    wait_until_protected,
    wait_until_whole,
    wipe,
)
from local_cluster import SANITIZER, has_exited, program, run, signal_processes, wait_until
from scripted import PYTHON_ENV, script

NO_JOB_SAVES = "--save-every job=100000"


class Counter:
    """A program that counts until it is told to end, and waits in superstep 19 while `long`."""

    def __init__(self, start_job, folder):
        self._start_job = start_job
        self._folder = folder
        self.long, self.slow_disks, self._end = (folder / name for name in ("long", "slow", "end"))
        self._command = script(
            folder,
            f"""
            import os, time
            total = job.state("total", np.int64)
            for step in job.supersteps(1000):
                for inner in step.pod.supersteps(1):
                    if not os.path.exists("{self._end}"):
                        time.sleep(0.1)
                while step.number == 19 and os.path.exists("{self.long}"):
                    time.sleep(0.05)
                step.set(total, step.get(total) + 1)
            if job.rank == 0:
                job.print(f"digest {{job.get(total)}}")
            """,
        )

    def start(self, options, **more):
        env = PYTHON_ENV | {
            **more,
            "LD_PRELOAD": f"{program('libheld_syncs.so')} {SANITIZER or ''}",
            "HELD_SYNCS_WHILE": str(self.slow_disks),
        }
        return self._start_job(options, *self._command, directory=self._folder / "job", env=env)

    def finish(self, job):
        self.long.unlink(missing_ok=True)
        self._end.touch()
        assert job.finish().digest == "1000"


@pytest.fixture
def counter(start_job, tmp_path):
    return Counter(start_job, tmp_path)


def terminate(machines):
    signal_processes([machine["pid"] for machine in machines], signal.SIGTERM)


def wait_for_exits(machines):
    wait_until(lambda: all(has_exited(machine["pid"]) for machine in machines), "exits")


def wait_in_the_long_superstep(job, without=()):
    return wait_until_protected(
        job, without, lambda now: all(pod["saved"] == 20 for pod in now["pods"])
    )


def strand_pod_1(job):
    first, second, _ = members(wait_until_whole(job), 1)
    crash([first])
    wait_until_protected(job, without=[first])
    crash([second])


def test_drained_machines_stay_until_the_job_save_is_on_other_disks(counter):
    options = f"--shape 2x4 --local 8 --spares 3 --no-respawn {NO_JOB_SAVES}"
    first = counter.start(options)
    first.wait_for_superstep(3)
    polder("stop", first)
    counter.slow_disks = "../hung"
    job = counter.start(options)
    status = wait_until_whole(job, 4, saved=1)
    coming = spares(job.wait_for(lambda now: len(spares(now)) == 3))
    markers = [job.directory / machine["id"] / "hung" for machine in coming]
    going = members(status, 1)[1:]

    for marker in markers:
        marker.touch()
    terminate(going)
    names = {machine["id"] for machine in going}
    job.wait_for(lambda now: len({m["id"] for m in members(now, 1)} - names) == 4, "three moves")
    assert not any(has_exited(machine["pid"]) for machine in going)
    for marker in markers:
        marker.unlink()
    wait_for_exits(going)
    job.kill()
    wipe(going)
    last = counter.start(options)
    counter.finish(last)
    assert last.status()["resumed_from"] >= status["saved"]


def test_a_drained_spare_stays_while_a_resume_needs_its_files(counter):
    first = counter.start(f"--shape 6 --local 6 {NO_JOB_SAVES}")
    first.wait_for_superstep(3)
    polder("stop", first)
    counter.slow_disks.touch()
    job = counter.start(f"--shape 6 --local 3 --no-respawn {NO_JOB_SAVES}")
    status = job.wait_for(lambda now: now["state"] == "running" and len(spares(now)) == 3)
    for machine in spares(status):  # one that has yet to hear of the run leaves at once, with 69
        own = "status", "--dir", machine["dir"], "--json"
        wait_until(lambda: '"running"' in run(program("polder"), *own).stdout, "the spare's plan")
    terminate(spares(status))
    job.wait_for_superstep(status["superstep"] + 20)
    assert not any(has_exited(machine["pid"]) for machine in spares(status))
    counter.slow_disks.unlink()
    wait_for_exits(spares(status))
    counter.finish(job)


def test_three_drains_in_a_long_superstep_lose_no_save(counter):
    counter.long.touch()
    job = counter.start(f"--shape 1x4 --local 4 --spares 3 {NO_JOB_SAVES} --save-every pod=10")
    going = members(wait_in_the_long_superstep(job), 0)[:3]
    terminate(going)
    wait_for_exits(going)
    counter.finish(job)
    assert {e["superstep"] for e in job.events() if e["kind"] in ("restart", "rollback")} == {20}


@pytest.mark.parametrize("is_long", [False, True], ids=["a stop", "a halt in a long superstep"])
def test_a_drain_that_cannot_be_granted_saves_and_halts(counter, is_long):
    options = f"--shape 2x3 --local 6 --cut-off-after 5 {NO_JOB_SAVES} --save-every pod=10"
    if is_long:
        counter.long.touch()
    job = counter.start(f"{options} --no-respawn --resume-attempts 1")
    gone, refused, _ = members(
        wait_in_the_long_superstep(job) if is_long else wait_until_whole(job), 1
    )
    assert polder("drain", job, gone["id"]).status == 0
    reached = 19 if is_long else job.status()["superstep"]
    drain = polder("drain", job, refused["id"])
    assert drain.status == HALTED and "pod 1 had no spare" in drain.stderr
    assert job.finish().status == HALTED
    resumed = counter.start(options)
    counter.finish(resumed)
    assert resumed.status()["resumed_from"] >= reached


def test_shutdowns_in_one_superstep_are_no_fault_of_the_program(counter):
    counter.long.touch()
    job = counter.start(f"--shape 1x3 --local 3 {NO_JOB_SAVES} --save-every pod=10")
    earlier: set[int] = set()

    def workers(status):
        return {worker["pid"] for machine in members(status, 0) for worker in machine["workers"]}

    def has_restarted(status):  # a machine's report can lag behind its pod's
        return status["pods"][0]["rollbacks"] == count and not workers(status) & earlier

    for count in range(5):
        status = wait_until_protected(job, also=has_restarted)
        earlier |= workers(status)
        wait_in_the_long_superstep(job)
        worker = members(status, 0)[count % 3]["workers"][0]
        signal_processes([worker["pid"]], [signal.SIGTERM, signal.SIGHUP][count % 2])
    counter.finish(job)


def test_a_worker_that_is_killed_every_time_halts_the_job(start_job, tmp_path):
    body = "import os\nif job.rank == 1:\n    os.kill(os.getpid(), 9)"
    result = start_job("--shape 3", *script(tmp_path, body), env=PYTHON_ENV).finish()
    assert result.status == HALTED and "5 times" in result.stderr.splitlines()[-1]


def test_the_launcher_waits_for_the_saves_that_a_halt_writes(counter):
    options = f"--shape 2x3 --local 6 --cut-off-after 5 {NO_JOB_SAVES} --save-every pod=1"
    counter.slow_disks.touch()
    job = counter.start(f"{options} --no-respawn")
    job.wait_for(lambda now: now["pods"] and all(pod["saved"] > 5 for pod in now["pods"]))
    strand_pod_1(job)
    job.wait_for(lambda now: now["state"] == "halted")
    time.sleep(7)
    assert job.launcher.poll() is None
    counter.slow_disks.unlink()
    assert job.finish().status == HALTED
    resumed = counter.start(options)
    counter.finish(resumed)
    assert resumed.status()["resumed_from"] >= 5


def test_a_stop_stays_stopped_if_something_else_halts_the_job_first(counter):
    options = f"--shape 2x3 --local 6 --cut-off-after 5 {NO_JOB_SAVES} --save-every pod=1"
    job = counter.start(f"{options} --no-respawn --resume-attempts 1")
    job.wait_for(lambda now: now["pods"] and all(pod["saved"] > 5 for pod in now["pods"]))
    strand_pod_1(job)
    stopping = subprocess.Popen([program("polder"), "stop", "--dir", job.directory])
    wait_until(lambda: job.launcher.poll() is not None or "Resuming" in job.stderr, "the halt")
    assert "Resuming" not in job.stderr
    assert (job.finish().status, stopping.wait()) == (HALTED, 0)
    assert job.status()["saved_in_memory"] >= 5


@pytest.mark.parametrize("saving", ["", "--save-every job=30"])
def test_a_stop_computes_nothing_that_it_throws_away(counter, saving):
    counter.slow_disks.touch()
    job = counter.start(f"--shape 2x3 --local 6 {saving}")
    wait_until_whole(job)
    job.launcher.terminate()
    time.sleep(5)
    shown = job.status()
    counter.slow_disks.unlink()
    assert job.finish().status == HALTED
    assert job.status()["saved"] >= max(shown["saved_in_memory"], shown["superstep"] - 1)


def test_a_job_keeps_within_two_intervals_of_its_disks(counter):
    counter.slow_disks.touch()
    job = counter.start("--shape 2x3 --local 6 --save-every job=5")
    job.wait_for_superstep(9)
    time.sleep(2)
    assert job.status()["superstep"] == 9  # the tenth is computed, and waits at its boundary
    counter.slow_disks.unlink()
    job.wait_for_superstep(30)


def test_a_pod_is_not_protected_while_its_store_has_two_keepers(counter):
    job = counter.start("--shape 3 --local 3 --no-respawn")
    lost = members(wait_until_whole(job), 0)[2:]
    crash(lost)
    status = job.wait_for(lambda now: now["pods"][0]["rollbacks"] == 1)
    job.wait_for(lambda now: sum(machine["keeper"] for machine in now["machines"]) == 2)
    assert not job.wait_for_superstep(status["superstep"] + 60)["pods"][0]["protected"]


def test_one_hung_disk_holds_up_no_other_pods_saves(counter):
    counter.slow_disks = "../hung"
    job = counter.start("--shape 3x3 --local 9")
    machine = members(wait_until_whole(job), 1)[1]
    (job.directory / machine["id"] / "hung").touch()
    wait_until(lambda: list(job.directory.glob(f"{machine['id']}/saves/*")), "a job save")
    reached = job.status()["superstep"]
    assert job.wait_for_superstep(reached + 200)["pods"][0]["saved"] > reached + 100


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_machine_whose_disk_stays_hung_gives_up_its_seat(counter, is_stopped):
    counter.slow_disks = "../hung"
    options = "--shape 2x3 --local 6 --cut-off-after 5"
    job = counter.start(f"{options} {NO_JOB_SAVES if is_stopped else ''}")
    machine = members(wait_until_whole(job), 1)[1]
    marker = job.directory / machine["id"] / "hung"
    marker.touch()
    if is_stopped:
        job.launcher.terminate()
    sickness = f"{machine['id']} is sick: {machine['id']} cannot write to its disk"
    wait_until(lambda: sickness in job.stderr, "its seat to move")
    if not is_stopped:
        job.launcher.terminate()
    result = job.finish(120)
    assert result.status == 75 and "it was asked to stop" in result.stderr.splitlines()[-1]
    marker.unlink()
    counter.finish(counter.start(options))


def test_a_disk_that_hangs_in_a_removal_halts_the_job(counter, tmp_path):
    job = counter.start(
        "--shape 1x3 --local 1 --cut-off-after 5", HELD_REMOVALS_WHILE=str(tmp_path)
    )
    result = job.finish(120)
    assert result.status == 75 and "has not answered for 30 s" in result.stderr


def test_a_drained_voter_stays_until_the_voters_have_changed(counter):
    counter.slow_disks = "../hung"
    job = counter.start("--shape 2x3 --local 6 --spares 1 --no-respawn")
    status = wait_until_whole(job)
    folder = job.directory / members(status, 1)[1]["id"]
    (folder / "hung").touch()
    wait_until(lambda: list(folder.glob("saves/*.partial")), "a sync that holds up its records")
    going = members(status, 0)[1]
    terminate([going])
    moved = job.wait_for(lambda now: going["id"] not in {m["id"] for m in members(now, 0)})
    job.wait_for_superstep(moved["superstep"] + 80)
    assert not has_exited(going["pid"])
    (folder / "hung").unlink()
    wait_for_exits([going])
    counter.finish(job)


def test_a_released_voter_leaves_although_its_pod_is_then_stranded(counter):
    counter.slow_disks = "hung"
    options = f"--shape 2x3 --local 6 --no-respawn --cut-off-after 6 {NO_JOB_SAVES}"
    job = counter.start(options, HELD_SYNCS_OF="/record")
    status = wait_until_whole(job)
    marker = job.directory / members(status, 0)[1]["id"] / "hung"
    marker.touch()
    _, going, lost = members(status, 1)
    command = [program("polder"), "drain", "--dir", job.directory, going["id"]]
    with subprocess.Popen(command) as drain:
        moved = job.wait_for(lambda now: going["id"] not in {m["id"] for m in members(now, 1)})
        job.wait_for_superstep(moved["superstep"] + 20)
        crash([lost])
        wait_until(lambda: any(e["kind"] == "fault" for e in job.events()), "a new view")
        marker.unlink()
    assert drain.returncode == 0
