"""A launcher ends a job only when the hosts or the user do, however its news of them lags."""

import os
import shutil
import signal
import time

import pytest

from lab import HEAD, Ssh
from launch.remote_processes import signal_relay
from local_cluster import program, run, signal_processes, wait_until

BLOCKED = "ipproto tcp dport 22 prohibit".split()


@pytest.fixture
def host_letters():
    return "abc"


@pytest.fixture
def ssh(lab):
    return Ssh(lab)


@pytest.fixture
def launch(lab, ssh, start_job, ticker):
    (lab.work / "hosts").write_text("a\nb\nc\n")

    def start(*options, login=""):
        words = ["--shape", "3", *options, "--hosts", "hosts", "--ssh", f"{login} {ssh.command}"]
        return start_job(words, *ticker.command, directory=lab.work / "job", prefix=lab.on(HEAD))

    return start


def is_running_on(lab, host):
    status = run(*lab.on(host), program("polder"), "status", "--json", "--dir", "job/disk0")
    return '"state":"running"' in status.stdout.replace(" ", "")


def test_a_stop_reaches_a_job_whose_start_the_launcher_has_not_heard_of(lab, launch, ticker):
    (lab.work / "login").write_text(
        'case "$*" in *" c "*relay) until [ -e go ]; do sleep 0.1; done;; esac; exec "$@"'
    )
    job = launch(login="sh login")
    wait_until(lambda: len(list(job.directory.glob("m?/status"))) == 2, "two hosts' reports")
    stand_ins = [
        pid for pid in job.processes() if "stand-in" in run("ps", "-wwo", "args=", pid).stdout
    ]
    signal_processes(stand_ins, signal.SIGSTOP)
    (lab.work / "go").touch()
    wait_until(lambda: all(is_running_on(lab, host) for host in "abc"), "the start")
    job.launcher.terminate()
    time.sleep(1)  # for the launcher to act on what it knows
    signal_processes(stand_ins, signal.SIGCONT)
    result = job.finish()
    assert result.status == 75 and "asked to stop" in result.stderr
    assert result.stdout.split() + ticker.finish(launch()) == ticker.LINES


def test_a_job_that_is_out_of_sight_is_left_running(lab, launch, ticker):
    job = launch("--cut-off-after", "8")
    job.wait_for_superstep(2)
    lab.run(HEAD, "ip", "rule", "add", *BLOCKED)
    for host in "abc":
        signal_relay(lab, host, "KILL")
    assert job.finish().status == 69
    assert job.status()["state"] == "unknown"
    lab.run(HEAD, "ip", "rule", "del", *BLOCKED)
    wait_until(lambda: job.status()["state"] == "running", "news of the job", 60)
    ticker.release()
    wait_until(lambda: not job.processes(), "the job's end")
    assert job.stdout.split() == ticker.LINES


def lose_sight_of(lab, job):
    job.wait_for_superstep(2)
    lab.run(HEAD, "ip", "rule", "add", *BLOCKED)
    for host in "abc":
        signal_relay(lab, host, "KILL")
    return job


def begin_outage(lab, launch, attempts=100):
    return lose_sight_of(lab, launch("--cut-off-after", "8", "--resume-attempts", attempts))


def end_outage_after_a_failed_attempt(lab, job):
    wait_until(lambda: "cannot start without" in job.stderr, "an attempt to fail")
    lab.run(HEAD, "ip", "rule", "del", *BLOCKED)


def test_an_automatic_resume_outlasts_an_outage_and_ends_its_own_run(lab, launch, ticker):
    job = begin_outage(lab, launch)
    end_outage_after_a_failed_attempt(lab, job)
    job.wait_for_superstep(2)
    lines = ticker.finish(job)
    # Its hosts end one by one. So two printers may die, and the last second's lines come again.
    assert list(dict.fromkeys(lines)) == ticker.LINES and len(lines) <= len(ticker.LINES) + 10


def test_it_leaves_a_job_that_was_stopped_on_a_host_meanwhile(lab, launch):
    job = begin_outage(lab, launch)
    lab.run("a", program("polder"), "stop", "--dir", "job/disk0")
    end_outage_after_a_failed_attempt(lab, job)
    result = job.finish()
    assert result.status == 75 and "asked to stop" in result.stderr.splitlines()[-1]


@pytest.mark.parametrize("attempts", [1, 100])
def test_attempts_that_reach_no_host_claim_no_halt(lab, launch, attempts):
    job = begin_outage(lab, launch, attempts)
    if attempts > 1:
        wait_until(lambda: "cannot start without" in job.stderr, "an attempt to fail")
        job.launcher.terminate()
    assert job.finish().status == 69


def stop_and_lose_the_dir(job):
    job.launcher.terminate()
    assert job.finish().status == 75
    shutil.rmtree(job.directory)


def test_a_failed_try_does_not_lock_a_lost_dir_out_of_its_save(lab, launch, ticker):
    job = launch("--scratch", "scratch")
    job.wait_for_superstep(2)
    stop_and_lose_the_dir(job)
    assert launch("--scratch", "scratch", login="false").finish().status == 2
    assert job.stdout.split() + ticker.finish(launch("--scratch", "scratch")) == ticker.LINES


def test_kept_lines_that_have_caught_up_are_not_missed_when_the_dir_is_lost(lab, launch, ticker):
    job = lose_sight_of(lab, launch("--save-every", "job=1", "--cut-off-after", "300"))
    record = lab.disk("a") / "job/disk0/record"
    wait_until(lambda: b"output.kept" in record.read_bytes(), "kept lines")
    before = len(job.stdout.split())
    lab.run(HEAD, "ip", "rule", "del", *BLOCKED)
    wait_until(lambda: len(job.stdout.split()) > before, "their delivery")
    job.wait_for(lambda now: len(now["machines"]) == 3 and now["pods"][0]["protected"])
    stop_and_lose_the_dir(job)
    assert job.stdout.split() + ticker.finish(launch()) == ticker.LINES


def test_a_launching_machine_that_has_restarted_claims_no_halt(lab, launch):
    job = launch()
    job.wait_for_superstep(2)
    job.kill()
    assert job.status()["state"] == "unknown"
    assert run(*lab.on(HEAD), program("polder"), "stop", "--dir", "job").status == 69


def test_no_hub_takes_localhost_for_itself(lab, ssh, launch, ticker):
    ssh.serve(HEAD)
    (lab.work / "hosts").write_text("a\nb\nc\nlocalhost\n")
    job = launch("--logins", "2", "--spares", "1")
    job.wait_for(lambda now: len(now["machines"]) == 4 or "in use" in job.stderr)
    assert ticker.finish(job) == ticker.LINES
    assert "in use" not in job.stderr and (job.directory / "disk0").exists()


def test_a_spare_whose_port_is_taken_is_named_and_left_out(lab, ssh, launch, ticker):
    ssh.serve(HEAD)
    lab.serve(HEAD, "/usr/bin/python3", "-m", "http.server", "7400")
    lab.wait_for_port(HEAD, 7400)
    (lab.work / "hosts").write_text("a\nb\nc\nlocalhost\n")
    (lab.work / "login").write_text(
        'case "$*" in *" c "*relay) until [ -e go ]; do sleep 0.1; done;; esac; exec "$@"'
    )
    job = launch("--spares", "1", login="sh login")
    wait_until(lambda: "cannot listen" in job.stderr, "the complaint")
    (lab.work / "go").touch()
    assert ticker.finish(job) == ticker.LINES and "on localhost: cannot listen" in job.stderr


def test_a_stop_reaches_a_launcher_that_is_still_asking_its_hosts(lab, launch):
    job = launch()
    job.wait_for_superstep(2)
    job.launcher.terminate()
    assert job.finish().status == 75
    (lab.work / "hosts").write_text("a\nb\nc\nlocalhost\n")
    (lab.work / "login").write_text(
        'case "$*" in *relay) touch asked; until [ -e go ]; do sleep 0.1; done;; esac; exec "$@"'
    )
    job = launch("--spares", "1", login="sh login")
    wait_until((lab.work / "asked").exists, "the survey")
    stop = f"(sleep 3; touch go) & {program('polder')} stop --dir job"
    assert run(*lab.on(HEAD), "sh", "-c", stop).status == 0
    assert job.finish().status == 75


def test_a_second_signal_that_reaches_no_host_claims_no_halt(lab, launch):
    job = launch()
    job.wait_for_superstep(2)
    lab.run(HEAD, "ip", "rule", "add", *BLOCKED)
    job.launcher.send_signal(signal.SIGUSR2)
    assert job.finish().status == 69


def test_a_job_does_not_need_room_on_the_launchers_disk(lab, launch, ticker):
    lab.run(HEAD, "sh", "-ec", "mkdir job; mount -t tmpfs -o size=2m none job")
    job = launch("--cut-off-after", "5")
    wait_until(lambda: job.stdout, "a line")
    filling = "for n in $(seq 100); do cat /dev/zero >> job/filler; sleep 0.01; done"
    lab.run(HEAD, "sh", "-c", filling)
    enough = len(job.stdout.split()) + 100  # 20 s
    wait_until(lambda: job.launcher.poll() or len(job.stdout.split()) > enough, "further lines")
    assert job.launcher.poll() is None
    lab.run(HEAD, "rm", "job/filler")
    assert ticker.finish(job) == ticker.LINES


def test_a_damaged_index_of_printed_lines_keeps_no_host_out(lab, launch, ticker):
    job = launch()
    job.wait_for_superstep(2)
    job.launcher.terminate()
    lines = job.finish().stdout.split()
    for host in "abc":
        os.truncate(lab.disk(host) / "job/disk0/output-offsets", 0)
    again = launch()
    assert lines + ticker.finish(again) == ticker.LINES
    assert "cannot run" not in again.stderr


def test_a_remote_command_in_the_users_ssh_settings_is_passed_over(lab, launch, ticker):
    with (lab.folder / "ssh_config").open("a") as settings:
        settings.write("Host *\n  RemoteCommand tmux\n")
    assert ticker.finish(launch()) == ticker.LINES
