"""Open bugs of the launcher. See journal/open-in-the-core.md."""

import shutil

import pytest

from lab import HEAD, Ssh
from local_cluster import wait_until


@pytest.mark.xfail(strict=True, reason="nothing in reach knows of the save")
def test_a_lost_dir_begins_no_new_job_on_other_hosts(lab, start_job, ticker):
    flags = ["--shape", "1", "--hosts", "hosts", "--ssh", Ssh(lab).command]

    def launch(host):
        (lab.work / "hosts").write_text(host + "\n")
        return start_job(flags, *ticker.command, directory=lab.work / "job", prefix=lab.on(HEAD))

    first = launch("a")
    wait_until(lambda: first.stdout, "a line")
    first.launcher.terminate()
    first.finish()
    shutil.rmtree(first.directory)
    ticker.release()
    second = launch("b").finish()
    assert "0" not in second.stdout.split() and "save" in second.stderr
