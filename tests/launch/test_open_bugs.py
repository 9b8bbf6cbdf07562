"""Open bugs of launches over ssh. Each test asserts what is right, and is expected to fail."""

import os
import shutil
import stat

import pytest

from lab import HEAD, Ssh
from local_cluster import wait_until


def is_open(slug, always=True):
    return pytest.mark.xfail(strict=always, reason=slug)


@pytest.fixture
def host_letters():
    return "abcd"


@pytest.fixture
def launch(lab, start_job, ticker):
    ssh = Ssh(lab)

    def start(options="", *words, name="job", hosts="abc"):
        (lab.work / "hosts").write_text("\n".join(hosts) + "\n")
        flags = ["--shape", "3", *options.split(), "--hosts", "hosts", "--ssh", ssh.command]
        command = [*ticker.command, *words]
        return start_job(flags, *command, directory=lab.work / name, prefix=lab.on(HEAD))

    return start


@is_open("collect-keeps-the-old-file-after-a-rename")
def test_a_link_that_is_switched_to_an_older_file_is_collected(lab, launch, ticker):
    job, best = launch("--collect results"), lab.work / "results/best"
    job.wait_for_superstep(2)
    lab.run("b", "sh", "-ec", "echo 1 > one; sleep 0.1; echo 2 > two; ln -s ../two results/best")
    wait_until(best.exists, "the first copy")
    lab.run("b", "ln", "-sf", "../one", "results/best")
    ticker.finish(job)
    assert best.read_text() == "1\n"


@is_open("chmod-on-a-host-brings-back-yesterdays-result")
def test_a_chmod_does_not_make_an_old_file_the_newest(lab, launch, ticker):
    lab.run("a", "sh", "-ec", "mkdir results; echo old > results/peak")
    job = launch("--collect results")
    job.wait_for_superstep(2)
    lab.run("b", "sh", "-ec", "echo new > results/peak; sleep 0.1")
    lab.run("a", "chmod", "g+w", "results/peak")
    ticker.finish(job)
    assert (lab.work / "results/peak").read_text() == "new\n"


@is_open("reused-dir-collects-another-jobs-files")
def test_a_job_collects_nothing_from_before_its_start(lab, launch, ticker):
    ticker.finish(launch("--collect results"))
    lab.run("b", "touch", "results/foreign")
    ticker.finish(launch("--collect results", "another"))
    assert not (lab.work / "results/foreign").exists()


@is_open("collect-spelled-otherwise-leaves-files-behind")
def test_another_spelling_of_the_folder_fetches_what_was_left(lab, launch, ticker):
    obstacle = lab.work / "results/ranks"
    obstacle.parent.mkdir()
    obstacle.touch()
    ticker.release()
    launch("--collect results").finish()
    obstacle.unlink()
    assert launch("--collect results/").finish().status != 0 or obstacle.exists()


@is_open("cleared-shared-results-folder-truncates-files", always=False)
def test_no_copy_replaces_its_original_in_a_shared_folder(lab, launch, ticker):
    results = lab.shared / "results"
    job = launch(f"--collect {results}")
    victim = next(m for m in job.wait_for_superstep(2)["machines"] if not m["root"])
    shutil.rmtree(results)
    results.mkdir()
    lab.run(victim["host"], "kill", "-KILL", victim["pid"])
    job.wait_for(lambda now: now["pods"][0]["rollbacks"] and now["pods"][0]["protected"])
    with (results / "table").open("w") as table:
        ticker.finish(job)
        assert os.fstat(table.fileno()).st_nlink == 1


@is_open("collect-opens-a-private-results-folder")
def test_a_private_results_folder_stays_private(lab, launch, ticker):
    job = launch("--collect results")
    job.wait_for_superstep(2)
    for host in "abc":
        lab.run(host, "chmod", "700", "results")
    ticker.finish(job)
    paths = [lab.work / name for name in ("results", "results/ranks", "results/ranks/0")]
    assert not all(path.stat().st_mode & stat.S_IROTH for path in paths)
