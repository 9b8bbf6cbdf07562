"""`polder attach` and `polder add-hosts`."""

import os
import shutil
import signal

import pytest

from lab import HEAD, Ssh, stand_in_of, start_slurm
from launch.collected import names_in
from launch.test_lost_launcher import wait_for_agents_to_end, wrong_files
from launch.test_tree import shows_all
from local_cluster import program, run, wait_until


@pytest.fixture
def launch(lab, start_job, ticker):
    ssh = Ssh(lab)

    def start(options="", command=ticker.command):
        (lab.work / "hosts").write_text("a\nb\nc\n")
        words = f"--shape 3 --collect results --hosts hosts {options}".split()
        words += ["--ssh", ssh.command]
        return start_job(words, *command, directory=lab.work / "job", prefix=lab.on(HEAD))

    return start


@pytest.fixture
def attach(lab, start_job):
    """From another folder than the launcher's."""
    prefix = [*lab.on(HEAD), "env", "-C", "/"]
    return lambda job: start_job("attach", directory=job.directory, prefix=prefix)


def polder(lab, *words):
    return run(*lab.on(HEAD), program("polder"), *words)


def lose_launcher(job, with_stand_ins=True):
    machines = job.wait_for_superstep(3)["machines"]
    stand_ins = {stand_in_of(job, one) for one in machines} if with_stand_ins else ()
    for pid in [job.launcher.pid, *stand_ins]:
        os.kill(pid, signal.SIGKILL)
    job.launcher.wait()
    return machines


def check_lines(ticker, *jobs):
    lines = [line for job in jobs for line in job.stdout.split()]
    assert list(dict.fromkeys(lines)) == ticker.LINES and len(lines) <= len(ticker.LINES) + 10


@pytest.mark.parametrize("logins", [1, 3])
@pytest.mark.parametrize("with_stand_ins", [False, True])
def test_an_attached_launcher_goes_on_as_the_first(
    lab, launch, attach, ticker, logins, with_stand_ins
):
    first = launch(f"--logins {logins}")
    before = lose_launcher(first, with_stand_ins)
    second = attach(first)
    wait_until(lambda: second.stdout, "lines")
    status = second.wait_for(shows_all(3))
    assert {one["pid"] for one in status["machines"]} == {one["pid"] for one in before}
    assert status["pods"][0]["rollbacks"] == 0

    victim = next(one for one in before if not one["root"])
    lab.run(victim["host"], "kill", "-9", victim["pid"])
    second.wait_for(lambda now: now["pods"][0]["rollbacks"] and shows_all(3)(now), "its successor")
    ticker.finish(second)
    check_lines(ticker, first, second)
    assert len(os.listdir(lab.work / "results/ranks")) == 3
    assert names_in(lab.work / "results") == ["ranks"]


def test_a_job_that_finished_unseen_is_collected(lab, launch, attach, ticker):
    first = launch(command=[program("scribe"), ticker.command[1]])
    lose_launcher(first)
    ticker.release()
    wait_for_agents_to_end(lab)
    ticker.finish(attach(first))
    assert not wrong_files(lab)


def test_an_attached_job_stops_and_resumes(lab, launch, attach, ticker):
    first = launch()
    lose_launcher(first)
    second = attach(first)
    wait_until(lambda: second.stdout, "lines")
    second.wait_for(shows_all(3))
    assert polder(lab, "stop", "--dir", "job").status == 0
    assert second.finish().status == 75
    third = launch()
    ticker.finish(third)
    check_lines(ticker, first, second, third)


def test_an_attached_launcher_resumes_by_itself(lab, launch, attach, ticker):
    first = launch("--resume-attempts 1 --save-every job=2")
    machines = lose_launcher(first)
    second = attach(first)
    wait_until(lambda: second.stdout, "lines")
    second.wait_for(lambda now: shows_all(3)(now) and now["job_save"] > 0)
    for one in machines:
        lab.run(one["host"], "sh", "-c", f"kill -9 {one['pid']} || true")
    second.wait_for(lambda now: now["resumed_from"], "the resume")
    assert list(dict.fromkeys(first.stdout.split() + ticker.finish(second))) == ticker.LINES


def test_added_hosts_take_seats_and_are_known_to_the_next_launcher(lab, launch, attach, ticker):
    first = launch("--logins 1")
    first.wait_for(shows_all(3))
    added = polder(lab, "add-hosts", "--dir", "job", "root@d", "domain=far")
    assert added.status == 0, added.stderr
    assert [one["pod"] for one in first.status()["machines"] if one["host"] == "d"] == [None]
    lose_launcher(first)
    second = attach(first)
    wait_until(lambda: second.stdout, "lines")
    second.wait_for(shows_all(4))
    assert polder(lab, "drain", "--dir", "job", "c").status == 0
    assert {one["pod"] for one in second.wait_for(shows_all(3))["machines"]} == {0}
    assert polder(lab, "add-hosts", "--dir", "job", "c").status == 0
    second.wait_for(shows_all(4))
    ticker.finish(second)
    check_lines(ticker, first, second)
    assert len(os.listdir(lab.work / "results/ranks")) == 3


@pytest.mark.parametrize("host_letters", ["abcde"])
def test_mistakes_are_named_and_leave_the_job_as_it_was(lab, launch, ticker):
    job = launch()
    before = job.wait_for(shows_all(3))["machines"]
    lab.replace("e")  # now it has no sshd
    shutil.copytree(job.directory, lab.work / "copy", ignore=shutil.ignore_patterns("m*"))
    shutil.copytree(lab.work / "copy", lab.work / "theirs")
    shutil.chown(lab.work / "theirs/.polder-launch", "nobody")
    mistakes = {
        "attach --dir nowhere": "no job is running from nowhere",
        "attach --dir job": "still has its launcher",
        "attach --dir copy": "was launched in",
        "attach --dir theirs": "another user",
        "add-hosts --dir theirs d": "another user",
        "add-hosts --dir nowhere d": "no job is running from nowhere",
        "add-hosts --dir job": "host is required",
        "add-hosts --dir job d;e": "the list of hosts",
        "add-hosts --dir job d a": "a is one of the job's hosts already",
        "add-hosts --dir job d e": "Connection refused",
    }
    for words, complaint in mistakes.items():
        result = polder(lab, *words.split())
        assert result.status == 2 and complaint in result.stderr, (words, result.stderr)
    assert not (lab.work / "nowhere").exists()
    assert [one["pid"] for one in job.status()["machines"]] == [one["pid"] for one in before]
    assert ticker.finish(job) == ticker.LINES
    assert "no job is running" in polder(lab, "attach", "--dir", "job").stderr


@pytest.mark.long
@pytest.mark.parametrize("host_letters", ["abcdef"])
def test_a_forecast_under_slurm_loses_its_script_and_a_node_and_is_attached(lab, start_job):
    slurm = start_slurm(lab)
    ask = ["env", f"SLURM_CONF={slurm['SLURM_CONF']}"]
    forecast = [program("polder-flood"), *"--synthetic wet --cells 256 --steps 30000 --out".split()]
    folder, out = lab.shared / "job", lab.work / "out"  # each node has an `out` of its own
    options = f"--shape 4 --spares 1 --page off --dir {folder} --collect {out} --"
    # The script's node is no machine of the job, so that the two losses come one after the other.
    words = ["SLURM_JOB_NODELIST=b,c,d,e,f", program("polder"), "run", options, *forecast, out]
    submit = ["sbatch", "--nodes=6", "--no-kill", f"--chdir={lab.shared}"]
    lab.run(HEAD, *ask, *submit, "--wrap", " ".join(map(str, words)))
    wait_until(lambda: '"running"' in polder(lab, "status", "--json", "--dir", folder).stdout, "it")
    lab.power_off("a")

    job = start_job("attach", directory=folder, prefix=lab.on(HEAD))
    wait_until(lambda: "taking up" in job.stderr or job.launcher.poll() is not None, "the attach")
    machines = job.wait_for(shows_all(5))["machines"]
    lab.power_off(next(one["host"] for one in machines if one["pod"] == 0 and not one["root"]))
    assert job.finish().digest == run(*forecast, lab.work / "alone").digest
    assert job.status()["pods"][0]["rollbacks"] > 0
    assert names_in(out) == names_in(lab.work / "alone")
    for raster in (lab.work / "alone").glob("*.tif"):
        assert (out / raster.name).read_bytes() == raster.read_bytes()
    wait_until(lambda: not lab.run(HEAD, *ask, "squeue", "-h"), "the allocation to end")
