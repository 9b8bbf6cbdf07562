"""A halted job goes on with another number of machines, to the same bits."""

import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.injuries import crash, members, polder, wait_for_halt, wait_until_whole, wipe
from faults.mixer import Mixer
from local_cluster import program, run_serial

WET = "--synthetic wet --cells 256 --steps 30000".split()


def stop(job, superstep):
    job.wait_for_superstep(superstep)
    assert polder("stop", job).status == 0
    return wait_for_halt(job)


@pytest.mark.parametrize("counts", [(6, 9, 7), (10, 6, 2)], ids=str)
def test_a_local_job(start_job, tmp_path, counts):
    mixer = Mixer(tmp_path / "mixer", "2x5")
    output, saved = "", 0
    for machines in counts:
        options = f"--shape 2x5 --local {machines}" + (machines < 6) * " --protect off"
        job = start_job(options, *mixer.command, directory=tmp_path / "job")
        if machines == counts[-1]:
            mixer.finish(job, earlier=output)
        else:
            last, saved = saved, stop(job, saved + 5)
            assert (job.status()["resumed_from"] or 0) == last
            output += job.stdout
    assert job.status()["resumed_from"] == saved


def test_the_save_gets_its_copies_on_the_new_machines(start_job, tmp_path):
    mixer = Mixer(tmp_path / "mixer", "2x4")

    def start(machines):
        options = f"--shape 2x4 --local {machines} --save-every job=100000"
        return start_job(options, *mixer.command, directory=tmp_path / "job")

    first = start(8)
    saved = stop(first, 3)
    second = start(6)
    crash(members(wait_until_whole(second), 1)[:1])
    status = wait_until_whole(second, saved=saved)
    second.kill()
    for path in second.directory.glob("m*/saves/*-seats-8-*"):
        path.unlink()
    wipe(members(status, 0))
    third = start(7)
    mixer.finish(third, earlier=first.stdout + second.stdout, printer_lost=True)
    assert third.status()["resumed_from"] == saved


def test_an_archive_alone(start_job, tmp_path):
    mixer = Mixer(tmp_path / "mixer", "2x4")
    options = f"--shape 2x4 --archive {tmp_path / 'archive'} --local"
    first = start_job(f"{options} 6", *mixer.command)
    saved = stop(first, 3)
    second = start_job(f"{options} 8", *mixer.command)
    mixer.finish(second, earlier=first.stdout)
    assert second.status()["resumed_from"] == saved and second.directory != first.directory


@pytest.fixture(scope="module")
def serial_wet_forecast(tmp_path_factory):
    """The scalar loop's folder and future result. It takes the time that the jobs leave idle."""
    out = tmp_path_factory.mktemp("serial")
    with ThreadPoolExecutor(1, initializer=os.nice, initargs=(19,)) as beside:
        yield out, beside.submit(run_serial, *WET, "--out", out)


@pytest.mark.parametrize("before, after", [(6, 8), (8, 6)])
def test_a_forecast_steps_on_all_the_new_machines(
    start_job, tmp_path, serial_wet_forecast, before, after
):
    forecast = [program("polder-flood"), *WET, "--out", tmp_path / "out"]
    directory = tmp_path / "job"
    saved = stop(start_job(f"--shape 2x4 --local {before}", *forecast, directory=directory), 10)
    job = start_job(f"--shape 2x4 --local {after} --summary", *forecast, directory=directory)
    result = job.finish()
    useful = re.findall(r"^  m\d+ +([\d.]+) ", result.stderr, re.MULTILINE)
    assert len(useful) == after and all(float(share) > 0 for share in useful)
    out, serial = serial_wet_forecast
    assert result.digest == serial.result().digest and job.status()["resumed_from"] == saved
    for file in [*out.glob("*.csv"), *out.glob("*.tif")]:
        assert (tmp_path / "out" / file.name).read_bytes() == file.read_bytes()
