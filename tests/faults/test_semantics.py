"""Reads and writes have one exact meaning on real processes, with and without crashes."""

import os
import random
import signal
import time

import pytest
import zarr

from faults.injuries import crash, members, rollbacks, wait_until_protected, wait_until_whole
from faults.gauges import disk_bytes, memory_bytes, metric
from faults.mixer import name_last_epoch
from local_cluster import SANITIZER, program, run

SHAPES = [("4", 3), ("2x3", 6), ("3x4", 9), ("2x2x3", 12), ("2x5", 8), ("2x1x2x3", 12)]


def start_random_program(start_job, seed, *options, **settings):
    """The program checks every read against a serial interpreter, which also gives its output."""
    shape, machines = SHAPES[seed % len(SHAPES)]
    command = [program("polder-random-program"), seed, *options]
    expected = run(*command, "--expected-output", shape).stdout.splitlines()
    flags = f"--shape {shape} --local {machines} --spares 1"
    return start_job(flags, *command, **settings), expected


def check_through_crashes(start_job, seed, crash_after, *options):
    """Every pod loses a machine, at a moment within `crash_after` seconds of being protected."""
    options = *options, "--supersteps", 120, "--pause-ms", 20
    job, expected = start_random_program(start_job, seed, *options)
    chance = random.Random(seed)
    status = wait_until_protected(job)
    time.sleep(chance.uniform(*crash_after))
    crash([chance.choice(members(status, pod["id"])[1:]) for pod in status["pods"]])
    result = job.finish()
    assert result.status == 0 and result.stdout.splitlines() == expected, result.stderr
    assert min(rollbacks(job.status())) >= 1


@pytest.mark.parametrize("seed", range(100, 106))
def test_random_programs_with_crashes(start_job, seed):
    check_through_crashes(start_job, seed, (0, 0.5))


@pytest.mark.parametrize("seed", [121, 123])
def test_observed_values_outlive_crashes(start_job, seed):
    """Each execution would observe other values, and in the end all ranks compare what they saw."""
    check_through_crashes(start_job, seed, (0.3, 0.8), "--observe")


@pytest.mark.parametrize("seed", [130, 135])
def test_layouts_change_through_crashes(start_job, seed):
    check_through_crashes(start_job, seed, (0.3, 0.8), "--relayout")


@pytest.mark.parametrize("seed, options", [(140, []), (141, ["--relayout"]), (146, ["--relayout"])])
def test_zarr_frames_are_right_through_crashes(start_job, tmp_path, seed, options):
    options = *options, "--store", tmp_path / "out.zarr"
    check_through_crashes(start_job, seed, (0.3, 0.8), *options)
    check_store(tmp_path / "out.zarr", seed, *options)


def check_store(store, seed, *options):
    command = program("polder-random-program"), seed, *options, "--supersteps", 120, "--list-stored"
    listing = run(*command, "--expected-output", SHAPES[seed % len(SHAPES)][0]).stdout.splitlines()
    assert listing
    for name, *expected in map(str.split, listing):
        frames = zarr.open_array(store / name, mode="r")[...]
        cells = [int.from_bytes(cell.tobytes(), "little") for cell in frames.flat]
        assert cells == [int(bits) for bits in expected], name


@pytest.mark.parametrize("seed", [138, 139])
def test_random_programs_are_right_through_a_resume(start_job, tmp_path, seed):
    features = "--relayout", "--store", tmp_path / "out.zarr"
    options = *features, "--supersteps", 120, "--pause-ms", 20, "--crawl-until", tmp_path / "gate"
    job, expected = start_random_program(start_job, seed, *options)
    job.wait_for_superstep(10)
    run(program("polder"), "stop", "--dir", job.directory)
    first = job.finish()
    assert first.status == 75, first.stderr
    (tmp_path / "gate").touch()
    rest = start_random_program(start_job, seed, *options, directory=job.directory)[0].finish()
    assert rest.status == 0 and (first.stdout + rest.stdout).splitlines() == expected, rest.stderr
    check_store(tmp_path / "out.zarr", seed, *features)


def test_crashes_in_the_middle_of_moves(start_job, tmp_path):
    """The job does nothing but move all its cells from pod to pod and back."""
    job = start_job("--shape 2x3 --local 6 --spares 1", program("shuttle"), tmp_path)
    status = wait_until_whole(job, saved=2)
    victims = [members(status, pod)[1] for pod in (0, 1)]
    crash(victims)
    status = wait_until_whole(job, without=victims, saved=status["saved"] + 4)
    name_last_epoch(tmp_path, job.status()["superstep"] + 20)
    result = job.finish()
    assert (result.status, result.stdout) == (0, "all cells are right\n"), result.stderr
    assert rollbacks(status) == [1, 1]


def test_one_pod_that_runs_100_times_slower_changes_nothing(start_job):
    job, expected = start_random_program(start_job, 7, "--supersteps", 60, "--pause-ms", 10)
    status = wait_until_whole(job)
    workers = [worker["pid"] for machine in members(status, 1) for worker in machine["workers"]]
    for _ in range(20):
        for number, seconds in ((signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.002)):
            for pid in workers:
                os.kill(pid, number)
            time.sleep(seconds)
    result = job.finish()
    assert result.status == 0 and result.stdout.splitlines() == expected


@pytest.mark.skipif(bool(SANITIZER), reason="sanitizers inflate memory")
def test_a_2_tb_array_costs_what_was_written(start_job, record_figure, tmp_path):
    written = 100 << 20
    options = "--shape 2x3 --local 6 --spares 1 --save-every job=20"
    job = start_job(options, program("sparse_writer"), tmp_path)
    victim = members(wait_until_whole(job, saved=20), 1)[1]
    crash([victim])
    status = wait_until_whole(job, without=[victim], saved=60)

    memory, sent = memory_bytes(job), metric(job, "polder_sent_bytes")
    disk = disk_bytes(job, "m*/saves/*")
    for name, size in {"memory": memory, "sent": sent, "disk": disk}.items():
        record_figure(f"{name} for 100 MiB written, in MiB", size / 2**20)
    # Three copies, on disk of two job saves. Saves of unchanged cells must send nothing.
    assert memory < 12 * written and disk < 7 * written and sent < 8 * written

    name_last_epoch(tmp_path, job.status()["superstep"] + 100)
    assert job.finish().stdout == "all regions are right\n"
    assert rollbacks(status) == [0, 1]


def test_halos_too_large_for_round_buffers_arrive_all_the_same(start_job):
    result = start_job("--shape 9 --local 3", program("wide_halos")).finish(seconds=60)
    assert result.status == 0 and result.stdout == "right at 1\nright at 200000\n"


def result_after_a_crash(start_job, folder, kind, before=0):
    """The third machine is lost a few supersteps after a save that lies in the last loop."""
    job = start_job("--shape 3 --local 3 --save-every job=5", program("forgetful"), kind, folder)
    wait_until_whole(job, saved=before + 5)
    crash([members(job.wait_for(lambda status: status["superstep"] >= before + 7), 0)[2]])
    job.wait_for(lambda status: rollbacks(status) != [0] or status["state"] == "failed")
    (folder / "go").touch()
    return job.finish()


@pytest.mark.parametrize("kind", ["sound", "file", "later-file", "mapping", "return", "kept"])
def test_after_a_crash_the_result_is_right(start_job, tmp_path, kind):
    result = result_after_a_crash(start_job, tmp_path, kind)
    assert (result.status, result.stdout) == (0, "right\n"), result.stderr


@pytest.mark.parametrize("kind", ["returns", "returns-after-wait"])
def test_a_return_goes_by_its_view_after_many_exits(start_job, tmp_path, kind):
    assert result_after_a_crash(start_job, tmp_path, kind, before=25).stdout == "right\n"


@pytest.mark.parametrize("way", ["system", "spawn", "fork", "vfork", "execl", "ended"])
def test_a_superstep_that_runs_again_starts_no_child(start_job, tmp_path, way):
    result = result_after_a_crash(start_job, tmp_path, f"child-{way}")
    assert result.status == 1 and "tried to start a process" in result.stderr, result
    assert [(tmp_path / str(rank)).read_text() for rank in range(3)] == ["ran\n"] * 3


def test_a_replay_that_differs_only_on_the_lost_machine_fails(start_job, tmp_path):
    result = result_after_a_crash(start_job, tmp_path, "one-rank")
    assert result.status == 1 and "rank 2" in result.stderr and "state 'last'" in result.stderr


# The last writer of the outermost level wins: the highest rank in the other pod, if there is one.
@pytest.mark.parametrize("shape, landed", [("4", "3 3 3 3"), ("2x2", "3 3 1 1")])
def test_colliding_puts_land_by_level_and_then_by_rank(run_script, shape, landed):
    body = """
        cells = job.array("cells", 4, np.int64)
        for step in job.once():
            step.put(cells, np.s_[:], job.rank)
        job.print(*job.get(cells, np.s_[:]))
    """
    assert run_script(body, shape).stdout == f"{landed}\n" * 4
