"""`--archive`, on one host."""

import shutil

import pytest


@pytest.fixture
def archive(tmp_path):
    return tmp_path / "archive"


@pytest.fixture
def start(start_job, ticker, archive):
    options = f"--shape 2x3 --local 6 --no-respawn --archive {archive} "
    return lambda flags="", *words: start_job(options + flags, *ticker.command, *words)


def test_a_job_that_lost_a_machine_resumes_with_every_disk_gone(start, ticker, archive):
    job = start("--save-every job=2")
    job.signal_machine(job.wait_for(lambda status: status["job_save"] > 0)["machines"][0])
    before = job.wait_for(lambda status: any(pod["rollbacks"] for pod in status["pods"]))
    saved = job.wait_for(lambda status: status["job_save"] > before["superstep"] + 6)["job_save"]
    job.kill()
    shutil.rmtree(job.directory)
    assert len(list((archive / "saves").iterdir())) <= 3 * 6, "old saves are deleted"

    changed = start("", "another argument").finish()
    assert changed.status == 2 and "arguments changed" in changed.stderr

    resumed = start()
    assert ticker.finish(resumed)[-1] == "999"
    assert resumed.status()["resumed_from"] >= saved
    assert not list((archive / "saves").iterdir())
    shutil.rmtree(resumed.directory)
    assert ticker.finish(start()) == [], "the archive knows that the job has finished"
    assert ticker.finish(start("--start-over")) == ticker.LINES, "and does not resume it"


def test_a_corrupt_file_is_named_and_never_used(start, archive):
    job = start("--save-every job=2")
    job.wait_for(lambda status: status["job_save"] > 0)
    job.launcher.terminate()
    assert job.finish().status == 75
    for path in (archive / "saves").glob("*-seat-4"):
        content = bytearray(path.read_bytes())
        content[-20] ^= 1
        path.write_bytes(content)

    halted = start().finish()
    assert halted.status == 75 and "seat-4 is corrupt" in halted.stderr
    refused = start().finish()
    assert refused.status == 2 and "--start-over" in refused.stderr


def test_the_save_of_another_dir_is_neither_discarded_nor_taken(
    start_job, start, ticker, archive, tmp_path
):
    job = start("--save-every job=2")
    saved = job.wait_for(lambda status: status["job_save"] > 0)["job_save"]
    job.launcher.terminate()
    assert job.finish().status == 75
    ticker.release()
    options = f"--shape 2x3 --local 6 --archive {archive} --start-over"
    other = start_job(options, *ticker.command, directory=tmp_path / "other").finish()
    assert other.status == 2 and f"that of --dir {job.directory}" in other.stderr
    (tmp_path / "tuesday").mkdir()
    options, elsewhere = options.removesuffix(" --start-over"), ["env", "-C", tmp_path / "tuesday"]
    other = start_job(
        options, *ticker.command, directory=tmp_path / "other", prefix=elsewhere
    ).finish()
    assert other.status == 2 and f"that of --dir {job.directory}" in other.stderr
    assert int(ticker.finish(start())[0]) >= saved


def test_a_start_over_spares_a_save_in_an_archive_that_names_no_dir(
    start_job, start, ticker, archive, tmp_path
):
    job = start("--save-every job=2")
    saved = job.wait_for(lambda status: status["job_save"] > 0)["job_save"]
    job.launcher.terminate()
    assert job.finish().status == 75
    (archive / ".polder-dir").unlink()  # as under --join, and in an earlier release
    ticker.release()
    (tmp_path / "tuesday").mkdir()
    options = f"--shape 2x3 --local 6 --archive {archive} --start-over"
    where = {"directory": tmp_path / "other", "prefix": ["env", "-C", tmp_path / "tuesday"]}
    for _ in range(2):
        other = start_job(options, *ticker.command, **where).finish()
        assert other.status == 2 and "holds another job's save" in other.stderr
    assert int(ticker.finish(start())[0]) >= saved
