"""A mistake ends the job with one message that names it, and leaves no process behind."""

import pytest

from local_cluster import program

CLUSTER = "--shape 2x3 --local 6"


def last_words(job):
    result = job.finish(seconds=60)
    assert result.status == 1 and job.status()["state"] == "failed"
    assert not job.processes()
    assert result.stderr.count("polder: failed") == 1
    return result.stderr[result.stderr.index("polder: failed") :]


@pytest.mark.parametrize(
    "mistake, cause",
    [
        ("index", "out of range"),
        ("collective", "sum into 'total'"),
        ("loop", "same loops"),
        ("closed", "is closed"),
        ("handle", "used after"),
        ("return", "finishing the job"),
        ("exit", "left early"),
        ("throw", "the dike broke"),
        ("abort", "SIGABRT"),
    ],
)
def test_a_misuse_names_the_rank_and_the_superstep(start_job, mistake, cause):
    message = last_words(start_job(CLUSTER, program("misuser"), mistake))
    assert cause in message and "rank 4" in message
    # Leaving a loop passes its boundary. A process that ends cannot say where it was.
    places = {"return": "superstep 3", "exit": "after superstep 1", "abort": "after superstep 1"}
    assert places.get(mistake, "superstep 2") in message


@pytest.mark.parametrize(
    "mistake, cause",
    [
        ("collective", "sum into 'total'"),
        ("loop", "same loops"),
        ("halo", "declarations and inputs"),
        ("abort", "and 29 of its pod, was killed by SIGABRT"),
    ],
)
def test_a_misuse_among_workers_that_share_a_machine(start_job, mistake, cause):
    job = start_job("--shape 1x15 --local 3", program("stencil_misuser"), mistake)
    message = last_words(job)
    assert cause in message and "rank 7" in message


@pytest.mark.parametrize(
    "text, cause",
    [
        (None, "scenario.toml"),
        ("terrain = ", "scenario.toml"),
        ('terrain = "missing.tif"\nmanning = 0.03\nduration = 10', "missing.tif"),
    ],
    ids=["no file", "bad syntax", "no terrain"],
)
def test_a_bad_scenario(start_job, tmp_path, text, cause):
    scenario = tmp_path / "scenario.toml"
    if text:
        scenario.write_text(text)
    job = start_job(CLUSTER, program("polder-flood"), scenario, "--out", tmp_path / "out")
    assert cause in last_words(job)
