"""A saved job goes on in another number of hosts, after one has left, and beside other jobs."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from lab import HEAD, Ssh, stand_in_of
from launch.remote_processes import signal_relay
from local_cluster import program, wait_until


@pytest.fixture
def host_letters():
    return "abcdef"


@pytest.fixture
def launch(lab, start_job, ticker):
    ssh = Ssh(lab)

    def start(hosts, options="", *, words=(), late="", directory=lab.shared / "job", prefix=()):
        """With no hosts, it runs on the launching machine. Logins on those in `late` take 2 s.
        Beside a file `hung`, no relay answers."""
        flags = ["--shape", "6", *options.split()]
        if hosts:
            (lab.work / "hosts").write_text("\n".join(hosts))
            login = lab.work / "login"
            login.write_text(
                'case "$*" in *relay) [ -e hung ] && exec sleep 60;; esac\n'
                f'case "$*" in *" "[{late}-]" exec"*) sleep 2;; esac\nexec {ssh.command} "$@"\n'
            )
            flags += ["--hosts", "hosts", "--ssh", f"sh {login}"]
        command = *ticker.command, *words
        return start_job(flags, *command, directory=directory, prefix=[*lab.on(HEAD), *prefix])

    return start


def halt(job):
    wait_until(lambda: len(job.stdout.splitlines()) > 2 or job.launcher.poll(), "some lines")
    job.launcher.send_signal(signal.SIGUSR1)
    result = job.finish()
    assert result.status == 75, result.stderr
    return result.stdout.splitlines()


def is_protected(status):
    return status["state"] == "running" and all(pod["protected"] for pod in status["pods"])


def assert_stays_away(job, host):
    for supersteps in (0, 40):
        status = job.wait_for_superstep(job.status()["superstep"] + supersteps)
        assert host not in [machine["host"] for machine in status["machines"]]


def is_pending(pid, number):
    mask = Path(f"/proc/{pid}/status").read_text().split("ShdPnd:")[1].split()[0]
    return int(mask, 16) >> (number - 1) & 1


def test_more_hosts_and_then_fewer_find_the_newest_disks(launch, ticker):
    lines = halt(launch("abc"))
    lines += halt(launch("abcdef", late="abc"))
    assert lines + ticker.finish(launch("abc")) == ticker.LINES


def test_added_hosts_hide_no_disk_of_the_others(launch, ticker):
    lines = halt(launch("abc", "--machines 6 --scratch scratch"))
    lines += halt(launch("defab", "--scratch scratch"))
    assert lines == ticker.LINES[: len(lines)]


def test_stale_hosts_do_not_go_behind_the_save_that_the_launcher_reported(lab, launch, ticker):
    options = "--scratch scratch --cut-off-after 5"
    archived = f"--scratch scratch --archive {lab.shared}/archive"
    lines = halt(launch("abc", archived)) + halt(launch("def", archived))
    ticker.release()
    refused = launch("abc", options).finish()
    assert (refused.status, refused.stdout) == (2, "") and "--accept-older-save" in refused.stderr
    assert lines + ticker.finish(launch("def", "--scratch scratch")) == ticker.LINES


def test_a_job_moves_between_one_host_and_several(launch, ticker):
    lines = halt(launch(""))
    lines += halt(launch("abc"))
    assert lines + ticker.finish(launch("")) == ticker.LINES


@pytest.mark.parametrize(("before", "after"), [("", "abc"), ("abc", "")])
@pytest.mark.parametrize("adds_archive", [False, True])
def test_a_save_that_is_out_of_sight_is_not_passed_over(
    lab, launch, ticker, before, after, adds_archive
):
    archive = f"--archive {lab.shared}/empty" * adds_archive
    unshared = lab.work / "job"
    lines = halt(launch(before, directory=unshared))
    ticker.release()
    refused = launch(after, archive, directory=unshared).finish()
    assert (refused.status, refused.stdout) == (2, "") and "--start-over" in refused.stderr
    assert lines + ticker.finish(launch(before, directory=unshared)) == ticker.LINES


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_refusal_does_not_make_the_launcher_forget_the_disks(lab, launch, ticker, is_shared):
    directory = (lab.shared if is_shared else lab.work) / "job"
    lines = halt(launch("abc", "--machines 6", directory=directory))
    assert launch("abc", words=["typo"], directory=directory).finish().status == 2
    if is_shared:  # as after an upgrade, when only the disks can tell
        (directory / ".polder-machines").unlink(missing_ok=True)
    last = launch("abc", directory=directory)
    assert lines + ticker.finish(last) == ticker.LINES
    assert "starting 6 machines" in last.stderr


def test_a_host_that_was_drained_on_itself_stays_out_of_a_resume_attempt(lab, launch, ticker):
    job = launch("abcd", "--resume-attempts 1", directory=lab.work / "job")
    job.wait_for(is_protected)
    lab.run("d", program("polder"), "drain", "--dir", "job/disk0")
    key = (lab.disk("d") / "job/disk0/key").stat().st_mtime_ns  # each new agent gets one
    job.wait_for_superstep(job.status()["superstep"] + 15)
    for machine in job.wait_for(is_protected)["machines"]:
        lab.run(machine["host"], "kill", "-KILL", machine["pid"])
    wait_until(lambda: "Resuming" in job.stderr, "another attempt")
    assert ticker.finish(job)[-1] == ticker.LINES[-1]
    assert (lab.disk("d") / "job/disk0/key").stat().st_mtime_ns == key


def test_hosts_that_do_not_answer_are_not_said_to_have_halted(lab, launch, ticker):
    job = launch("abc", directory=lab.work / "job")
    job.wait_for(is_protected)
    relays = {}
    for host in "abc":
        listing = lab.run(host, "ps", "-eww", "-o", "pid,args").splitlines()
        relays[host] = next(line.split()[0] for line in listing if line.endswith("relay"))
        lab.run(host, "kill", "-STOP", relays[host])
    assert job.wait_for(lambda status: status["state"] != "running")["state"] == "unknown"
    for host, relay in relays.items():
        lab.run(host, "kill", "-CONT", relay)
    job.wait_for(is_protected)
    assert ticker.finish(job) == ticker.LINES


def test_a_stop_that_is_given_while_ssh_is_down_halts_the_job_once_it_is_back(lab, launch):
    job = launch("abc", directory=lab.work / "job")
    job.wait_for(is_protected)
    for host in "abc":
        signal_relay(lab, host, "STOP")
    assert job.wait_for(lambda status: status["state"] != "running")["state"] == "unknown"
    command = [*lab.on(HEAD), program("polder"), "stop", "--dir", "job"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as stop:
        assert stop.stderr and "out of reach" in stop.stderr.readline()
        assert job.status()["state"] == "unknown"
        for host in "abc":
            signal_relay(lab, host, "CONT")
        assert stop.wait(60) == 0 and "halted" in stop.stderr.read()
    assert job.finish().status == 75 and job.status()["state"] == "halted"


def test_a_save_is_found_behind_a_folder_that_is_gone(lab, launch, ticker):
    lines = halt(launch("abc", "--scratch scratch"))
    for host in "abc":
        (lab.disk(host) / "scratch/disk0").rename(lab.disk(host) / "scratch/disk1")
    assert lines + ticker.finish(launch("abc", "--scratch scratch")) == ticker.LINES


def test_a_host_that_is_drained_by_sigterm_stays_away(lab, launch, ticker):
    job = launch("abcd", "--spares 1")
    victim = next(m for m in job.wait_for_superstep(2)["machines"] if m["host"] == "c")
    lab.run("c", "kill", "-TERM", victim["pid"])
    job.wait_for(lambda now: all(m["host"] != "c" for m in now["machines"]))
    assert_stays_away(job, "c")


def test_a_drain_outlasts_the_stand_in_that_was_asked(lab, launch, ticker):
    job = launch("abcd", directory=lab.work / "job")
    machines = job.wait_for(is_protected)["machines"]
    stand_in = stand_in_of(job, next(machine for machine in machines if machine["host"] == "d"))
    os.kill(stand_in, signal.SIGSTOP)
    drain = subprocess.Popen([*lab.on(HEAD), program("polder"), "drain", "--dir", "job", "d"])
    wait_until(lambda: is_pending(stand_in, signal.SIGRTMIN), "the request")
    os.kill(stand_in, signal.SIGKILL)
    assert drain.wait(60) == 0
    assert_stays_away(job, "d")


def test_a_drained_host_stays_away_although_a_file_is_left_there(lab, launch, ticker):
    job = launch("abcd", "--collect results", directory=lab.work / "job")
    job.wait_for(is_protected)
    (lab.work / "results/folder").touch()
    lab.run("d", "sh", "-ec", "mkdir results/folder; touch results/folder/file")
    lab.run(HEAD, program("polder"), "drain", "--dir", "job", "d")
    wait_until(lambda: "results are left on d" in job.stderr, "the complaint")
    assert_stays_away(job, "d")


@pytest.mark.parametrize("loses_dir", [False, True])
def test_a_host_that_missed_a_finish_takes_the_next_job(lab, launch, ticker, loses_dir):
    options = "--scratch scratch --no-respawn --save-every job=2"
    first = launch("abcd", f"{options} --spares 1")
    wait_until(lambda: any(lab.disk("c").glob("scratch/disk0/saves/job-*")), "a save on c")
    victim = next(m for m in first.wait_for(is_protected)["machines"] if m["host"] == "c")
    lab.run("c", "kill", "-KILL", victim["pid"])
    ticker.finish(first)
    if loses_dir:
        shutil.rmtree(lab.shared / "job")
    # The third finds no record of the finish any more.
    for name in ("next", "third") if loses_dir else ("next",):
        assert ticker.finish(launch("abc", options, directory=lab.shared / name)) == ticker.LINES


@pytest.mark.parametrize("adds_archive", [False, True])
def test_a_save_is_not_passed_over_when_its_dir_is_renamed(lab, launch, ticker, adds_archive):
    archive = f"--archive {lab.shared}/empty" * adds_archive
    lines = halt(launch("abc", "--scratch scratch"))
    ticker.release()
    moved = (lab.shared / "job").rename(lab.shared / "renamed")
    refused = launch("abc", f"--scratch scratch {archive}", directory=moved).finish()
    assert (refused.status, refused.stdout) == (2, "")
    assert f"--dir {lab.shared}/job and --scratch {lab.work}/scratch" in refused.stderr
    moved.rename(lab.shared / "job")
    assert lines + ticker.finish(launch("abc", "--scratch scratch")) == ticker.LINES


def test_a_job_resumes_through_a_link_to_its_dir(lab, launch, ticker):
    lines = halt(launch("abc", "--scratch scratch"))
    link = lab.shared / "link"
    link.symlink_to("job")
    assert lines + ticker.finish(launch("abc", "--scratch scratch", directory=link)) == ticker.LINES
    again = launch("abc", "--scratch scratch", directory=link).finish()
    assert (again.status, again.stdout) == (0, "") and "already finished" in again.stderr


@pytest.mark.parametrize("differs_in", ["arguments", "a variable", "the flag"])
def test_a_new_dir_is_told_of_another_jobs_save(lab, launch, ticker, differs_in):
    options, usual = "--scratch scratch --env MEMBER", ["env", "MEMBER=1"]
    lines = halt(launch("abc", options, prefix=usual))
    other = launch(
        "abc",
        options + " --start-over" * (differs_in == "the flag"),
        directory=lab.shared / "other",
        words=["more"] * (differs_in == "arguments"),
        prefix=["env", "MEMBER=2"] if differs_in == "a variable" else usual,
    )
    assert ticker.finish(other)[: len(ticker.LINES)] == ticker.LINES
    assert differs_in == "the flag" or f"save of --dir {lab.shared}/job," in other.stderr
    resumed = launch("abc", options, prefix=usual)
    assert lines + ticker.finish(resumed) == ticker.LINES
    assert "unfinished save" not in resumed.stderr


@pytest.mark.parametrize("doubt", ["the old dir is there", "another folder", "one disk of three"])
def test_a_new_dir_does_not_begin_a_saved_job_anew(lab, launch, ticker, doubt):
    lines = halt(launch("abc", "--scratch scratch"))
    ticker.release()
    hosts, options, prefix = "abc", "--scratch scratch", []
    if doubt != "the old dir is there":
        shutil.rmtree(lab.shared / "job")
    if doubt == "another folder":
        shutil.copy(lab.work / "hosts", lab.shared)
        options, prefix = f"--scratch {lab.work}/scratch", ["env", "-C", lab.shared]
    if doubt == "one disk of three":
        hosts = "cde"
    other = launch(hosts, options, directory=lab.shared / "other", prefix=prefix).finish()
    assert (other.status, other.stdout) == (2, "")
    assert f"give --dir {lab.shared}/job." in other.stderr
    assert lines + ticker.finish(launch("abc", "--scratch scratch")) == ticker.LINES


@pytest.mark.parametrize("is_shared", [False, True])
def test_a_new_dir_resumes_the_save_of_one_that_is_lost(lab, launch, ticker, is_shared):
    options = f"--scratch {lab.shared if is_shared else lab.work}/scratch"
    lines = halt(launch("abc", f"{options} --machines 6"))
    shutil.rmtree(lab.shared / "job")
    lines += halt(launch("abc", options, directory=lab.shared / "other"))
    shutil.rmtree(lab.shared / "other")
    last = launch("abc", options, directory=lab.shared / ("third" if is_shared else "other"))
    assert lines + ticker.finish(last) == ticker.LINES
    assert "starting 6 machines" in last.stderr


@pytest.mark.parametrize("has_finished", [False, True])
def test_a_lost_dir_does_not_undo_a_start_over(lab, launch, ticker, has_finished):
    old = halt(launch("abc", "--scratch scratch"))
    new = launch("def", "--scratch scratch --start-over", words=["new"] * has_finished)
    wait_until(lambda: len(new.stdout.splitlines()) > len(old) + 1, "a later superstep")
    if has_finished:
        ticker.finish(new)
    lines = [] if has_finished else halt(new)
    shutil.rmtree(lab.shared / "job")
    again = launch("abcdef", "--scratch scratch --machines 3", late="def")
    assert lines + ticker.finish(again) == ticker.LINES


@pytest.mark.parametrize("before", ["def", "defabc"])
def test_blank_hosts_wait_for_the_late_spares_that_have_the_save(lab, launch, ticker, before):
    options = "--scratch scratch --machines 3"
    lines = halt(launch(before, options))
    for host in "abc":  # as if they had been down
        shutil.rmtree(lab.disk(host) / "scratch", ignore_errors=True)
    again = launch("abcdef", options, late="def")
    assert lines + ticker.finish(again) == ticker.LINES


def test_spares_with_the_save_are_awaited_although_dir_is_lost(lab, launch, ticker):
    lines = halt(launch("def", directory=lab.work / "job"))
    shutil.rmtree(lab.work / "job")
    again = launch("abcdef", "--spares 3", late="def", directory=lab.work / "job")
    assert lines + ticker.finish(again) == ticker.LINES


def test_an_interrupted_start_does_not_say_that_a_finished_job_starts_again(lab, launch, ticker):
    ticker.finish(launch("abc"))
    (lab.work / "hung").touch()
    again = launch("abc")
    wait_until(lambda: "starting 3 machines" in again.stderr, "the start")
    again.launcher.terminate()
    assert "The last job here had finished" in again.finish().stderr


def test_a_lost_dir_does_not_choose_between_two_of_its_jobs(lab, launch, ticker):
    saved = {}
    for hosts in ("abc", "def"):
        saved[hosts] = halt(launch(hosts, "--scratch scratch"))
        shutil.rmtree(lab.shared / "job")
    ticker.release()
    refused = launch("abcdef", "--scratch scratch", late="def").finish()
    assert (refused.status, refused.stdout) == (2, "")
    assert "on a, b, c" in refused.stderr and "on d, e, f" in refused.stderr
    assert saved["def"] + ticker.finish(launch("def", "--scratch scratch")) == ticker.LINES


def test_a_job_leaves_the_disks_of_its_copy_alone(lab, launch, ticker):
    options = f"--scratch scratch --archive {lab.shared}/"
    lines = halt(launch("abc", options + "archive"))
    shutil.copytree(lab.shared / "archive", lab.shared / "backup")
    assert (
        lines + ticker.finish(launch("abc", options + "backup", directory=lab.shared / "copy"))
        == ticker.LINES
    )
    assert lines + ticker.finish(launch("abc", options + "archive")) == ticker.LINES


def test_a_refused_start_over_discards_nothing(lab, launch, ticker):
    unshared, archive = lab.work / "job", f"--archive {lab.shared}/archive"
    halt(launch("", archive, words=["other"], directory=lab.work / "other"))
    shutil.rmtree(lab.work / "other")
    lines = halt(launch("abc", directory=unshared))
    for mistake in (archive, "--trace missing/trace"):
        assert launch("", f"--start-over {mistake}", directory=unshared).finish().status == 2
    assert lines + ticker.finish(launch("abc", directory=unshared)) == ticker.LINES


@pytest.mark.parametrize("hosts", ["def", ""])
def test_a_discarded_job_that_is_restored_keeps_its_saves(lab, launch, ticker, hosts):
    archive = f"--archive {lab.shared}/archive"
    lines = halt(launch("abc", archive))
    halt(launch("abc", "--start-over"))
    for disk in lab.shared.glob("job/disk*"):
        shutil.rmtree(disk)
    lines += halt(launch(hosts, archive))
    assert lines + ticker.finish(launch("def", "--without-majority")) == ticker.LINES


def test_a_backup_is_not_overwritten_by_the_later_job_of_its_hosts(lab, launch, ticker):
    options = f"--archive {lab.shared}/archive --scratch "
    lines = halt(launch("abc", options + "scratch"))
    for name in ("job", "archive"):
        shutil.copytree(lab.shared / name, lab.work / f"{name}-backup", symlinks=True)
    halt(launch("abc", options + "scratch --start-over"))
    for name in ("job", "archive"):
        shutil.rmtree(lab.shared / name)
        shutil.move(lab.work / f"{name}-backup", lab.shared / name)
    ticker.release()
    refused = launch("abc", options + "scratch").finish()
    assert (refused.status, refused.stdout) == (2, "")
    assert "Give another --scratch" in refused.stderr
    assert lines + ticker.finish(launch("abc", options + "another")) == ticker.LINES


def test_a_dir_that_was_thought_lost_takes_its_job_back(lab, launch, ticker):
    lines = halt(launch("abc", "--scratch scratch"))
    hidden = (lab.shared / "job").rename(lab.shared / "hidden")
    lines += halt(launch("abc", "--scratch scratch", directory=lab.shared / "other"))
    hidden.rename(lab.shared / "job")
    assert lines + ticker.finish(launch("abc", "--scratch scratch")) == ticker.LINES


@pytest.mark.parametrize("elsewhere", ["", "def"], ids=["here", "on other hosts"])
def test_a_save_on_hosts_does_not_outlive_a_start_over(lab, launch, ticker, elsewhere):
    unshared = lab.work / "job"
    halt(launch("abc", directory=unshared))
    assert ticker.finish(launch(elsewhere, "--start-over", directory=unshared)) == ticker.LINES
    assert ticker.finish(launch("abc", directory=unshared)) == ticker.LINES


@pytest.mark.parametrize(("hosts", "name"), [("def", "job"), ("abc", "renamed")])
def test_a_save_is_not_passed_over_in_another_place(lab, launch, ticker, hosts, name):
    lines = halt(launch("abc", directory=lab.work / "job"))
    ticker.release()
    moved = (lab.work / "job").rename(lab.work / name)
    refused = launch(hosts, directory=moved).finish()
    assert (refused.status, refused.stdout) == (2, "")
    assert f"--scratch {lab.work}/job, on a, b, c" in refused.stderr
    assert (
        lines + ticker.finish(launch("abc", directory=moved.rename(lab.work / "job")))
        == ticker.LINES
    )


def test_a_refusal_on_one_host_does_not_spoil_the_resume_on_several(lab, launch, ticker):
    unshared = lab.work / "job"
    lines = halt(launch("abc", directory=unshared))
    shutil.copytree(
        lab.disk("a") / "job/disk0", unshared / "disk0", symlinks=True
    )  # as localhost's
    for host in "abc":
        (lab.disk(host) / "job/disk0").rename(lab.disk(host) / "job/disk1")
    assert launch("", words=["typo"], directory=unshared).finish().status == 2
    assert lines + ticker.finish(launch("abc", directory=unshared)) == ticker.LINES


def test_a_job_whose_disks_are_all_lost_starts_anew(lab, launch, ticker):
    halt(launch("abc", directory=lab.work / "job"))
    for host in "abc":
        shutil.rmtree(lab.disk(host) / "job")
    again = launch("abc", directory=lab.work / "job")
    assert ticker.finish(again) == ticker.LINES and "starts anew" in again.stderr


def test_a_local_save_does_not_outlive_a_finish_on_hosts(lab, launch, ticker):
    options, unshared = f"--archive {lab.shared}/archive", lab.work / "job"
    lines = halt(launch("", options, directory=unshared))
    assert lines + ticker.finish(launch("abc", options, directory=unshared)) == ticker.LINES
    assert ticker.finish(launch("abc", options, directory=unshared)) == []


@pytest.mark.parametrize("hosts", ["", "abc"])
def test_a_start_over_acts_once_in_an_allocation(launch, ticker, hosts):
    def start(allocation, restarts=0):
        count = [f"SLURM_RESTART_COUNT={restarts}"] * (restarts > 0)
        return launch(hosts, "--start-over", prefix=["env", f"SLURM_JOB_ID={allocation}", *count])

    assert halt(start(5)) + ticker.finish(start(5, 1)) == ticker.LINES
    assert ticker.finish(start(5, 2)) == []
    assert ticker.finish(start(6, 1)) == ticker.LINES


def test_a_local_save_does_not_outlive_a_start_over_on_hosts(lab, launch, ticker):
    unshared = lab.work / "job"
    halt(launch("", "--local 3", directory=unshared))
    assert ticker.finish(launch("abc", "--start-over", directory=unshared)) == ticker.LINES
    again = launch("abc", directory=unshared).finish()
    assert (again.status, again.stdout) == (0, "") and "already finished" in again.stderr
    assert ticker.finish(launch("", "--local 3", directory=unshared)) == ticker.LINES


def test_disks_with_no_owner_go_to_the_job_that_runs_from_them(lab, launch, ticker):
    """An earlier release named no owners, and its launcher kept no note of the disks."""
    options = f"--scratch {lab.shared}/scratch"
    lines = halt(launch("abcdef", options))
    owners = [claim / "owner" for claim in lab.shared.glob("scratch/disk*/claim")]
    for path in [*owners, lab.shared / "job/.polder-machines"]:
        path.unlink()
    stranger = launch("abc", options, words=["other"], directory=lab.shared / "stranger")
    assert stranger.finish().status == 2
    lines += halt(launch("abc", options))
    assert [path.readlink().name for path in owners] == ["job"] * 6
    assert lines + ticker.finish(launch("abc", options)) == ticker.LINES


def test_a_lost_host_returns_after_polder_was_installed_again(lab, launch, ticker):
    installed = lab.shared / "bin/polder"
    installed.parent.mkdir()
    (lab.shared / "lib").symlink_to(Path(program("polder")).parents[1] / "lib")
    shutil.copy(program("polder"), installed)
    job = launch("abc", prefix=["sh", "-c", f'exec {installed} "$@"'])
    victim = next(m for m in job.wait_for(is_protected)["machines"] if not m["root"])
    os.rename(shutil.copy(installed, lab.shared), installed)
    lab.run(victim["host"], "kill", "-KILL", victim["pid"])
    job.wait_for(lambda now: now["pods"][0]["rollbacks"] and len(now["machines"]) == 3)
    assert ticker.finish(job) == ticker.LINES


def test_a_job_that_finished_unseen_is_not_said_to_start_anew(lab, launch, ticker):
    options, directory = "--save-every job=2", lab.work / "job"
    first = launch("abc", options, directory=directory)
    stand_ins = [stand_in_of(first, one) for one in first.wait_for(is_protected)["machines"]]
    events = directory / "events.jsonl"
    wait_until(lambda: events.exists() and '"job_save"' in events.read_text(), "a job save")
    for pid in [first.launcher.pid, *stand_ins]:
        os.kill(pid, signal.SIGKILL)
    ticker.release()
    for host in "abc":
        wait_until(lambda: "--job-dir" not in lab.run(host, "ps", "-eww", "-o", "args"), "the end")
    again = launch("abc", options, directory=directory).finish()
    assert "already finished" in again.stderr and "anew" not in again.stderr
