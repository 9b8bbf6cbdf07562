"""What reaches the launching machine over ssh, and what the exit status says of the rest."""

import os
import select
import shutil
import signal
import stat
import struct
import subprocess
import time
import types

import numpy as np
import pytest

from lab import HEAD, Ssh, stand_in_of
from launch.collected import names_in
from launch.remote_processes import signal_relay
from local_cluster import PATIENCE_SECONDS, program, run, wait_until
from scripted import PYTHON_ENV, script


@pytest.fixture
def host_letters():
    return "abc"


@pytest.fixture
def ssh(lab):
    return Ssh(lab)


@pytest.fixture
def launch(lab, ssh, start_job, ticker):
    (lab.work / "hosts").write_text("a\nb\nc\n")

    def start(*options, name="job", command=ticker.command, prefix=(), shape="3"):
        words = ["--shape", shape, *options, "--hosts", "hosts", "--ssh", ssh.command]
        return start_job(
            words, *command, directory=lab.work / name, prefix=[*lab.on(HEAD), *prefix]
        )

    return start


def processes_with(job, words):
    return [pid for pid in job.processes() if words in run("ps", "-wwo", "args=", pid).stdout]


def test_results_of_every_kind_arrive_as_they_are(lab, launch, ticker):
    job = launch("--collect", "results")
    job.wait_for_superstep(2)
    there, here = lab.disk("b") / "results", lab.work / "results"
    mapped = np.memmap(there / "mapped", np.uint8, "w+", shape=2)
    mapped[0] = 1
    wait_until((here / "mapped").exists, "the first copy")
    mapped[1] = 2
    lab.run("b", "sh", "-ec", "mkdir large; echo x > large/x; ln -s ../large results/linked")
    lab.run("b", "sh", "-ec", "ln -s . results/circle; touch -d 2001-01-01 old; mv old results")
    lab.run("b", "sh", "-ec", "umask 077; mkdir results/own; echo x > results/own/x")
    assert ticker.finish(job) == ticker.LINES
    assert names_in(here) == ["linked", "mapped", "old", "own", "ranks"]
    assert (here / "mapped").read_bytes() == bytes([1, 2])
    assert (here / "linked/x").read_text() == "x\n"
    assert [stat.S_IMODE((here / n).stat().st_mode) for n in ("own", "own/x")] == [0o700, 0o600]


def test_the_same_command_fetches_what_could_not_be_written(lab, launch, ticker):
    obstacle = lab.work / "results/ranks"
    obstacle.parent.mkdir()
    obstacle.touch()
    ticker.release()
    assert launch("--collect", "results").finish().status == 1
    obstacle.unlink()
    assert launch("--collect", "results").finish().status == 0
    assert len(os.listdir(obstacle)) == 3


def test_a_job_leaves_the_marker_of_another_in_place(lab, launch, ticker):
    results = lab.shared / "results"
    first = launch("--collect", str(results))
    first.wait_for_superstep(1)
    markers = list(results.iterdir())
    second = launch("--collect", str(results), "--port", "21000", name="second")
    second.wait_for_superstep(1)
    assert markers and all(marker.exists() for marker in markers)
    assert ticker.finish(first) == ticker.finish(second) == ticker.LINES


def test_a_folder_that_the_hosts_cannot_make_starts_no_agent(lab, launch):
    for host in "abc":
        (lab.disk(host) / "results").touch()
    assert launch("--collect", "results").finish().status == 2
    assert not any("--job-dir" in lab.run(host, "ps", "-eww", "-o", "args") for host in "abc")


def test_a_crash_of_the_root_repeats_no_line(lab, launch, ticker):
    job = launch()
    root = next(machine for machine in job.wait_for_superstep(3)["machines"] if machine["root"])
    signal_relay(lab, root["host"], "STOP")
    output = lab.disk(root["host"]) / "job/disk0/output"
    wait_until(lambda: len(output.read_text()) > len(job.stdout) + 4, "lines with no receipt")
    lab.run(root["host"], "kill", "-KILL", root["pid"])
    job.wait_for(lambda status: status["pods"][0]["rollbacks"] > 0)
    signal_relay(lab, root["host"], "CONT")
    assert ticker.finish(job) == ticker.LINES


def test_killed_stand_ins_are_succeeded(lab, launch, ticker):
    job = launch("--collect", "results")
    job.wait_for_superstep(3)
    stand_ins = processes_with(job, "stand-in --dir")
    assert len(stand_ins) == 3
    for pid in stand_ins:
        os.kill(pid, signal.SIGKILL)
    lines = ticker.finish(job)
    assert list(dict.fromkeys(lines)) == ticker.LINES and len(lines) <= len(ticker.LINES) + 10
    assert len(os.listdir(lab.work / "results/ranks")) == 3


def test_lines_that_are_stuck_on_a_host_fail_the_run(lab, launch, ticker):
    job = launch()
    job.wait_for_superstep(3)
    root = next(machine["host"] for machine in job.status()["machines"] if machine["root"])
    signal_relay(lab, root, "STOP")
    ticker.release()
    result = job.finish()
    assert result.status == 1 and f"`output` under {lab.work}/job on {root}" in result.stderr


def test_a_host_that_is_back_is_called_before_the_run_ends(lab, ssh, launch, ticker):
    outage, wrapper = lab.work / "outage", lab.work / "ssh"
    wrapper.write_text(f'[ -e {outage} ] && echo >>{outage} && exit 255; exec {ssh.command} "$@"')
    ssh.command = f"sh {wrapper}"
    job = launch()
    root = next(machine for machine in job.wait_for_superstep(3)["machines"] if machine["root"])
    outage.touch()
    signal_relay(lab, root["host"], "KILL")
    wait_until(lambda: len(outage.read_text()) >= 6, "calls that are far apart", 60)
    outage.unlink()
    assert ticker.finish(job) == ticker.LINES


def test_the_same_command_prints_the_lines_that_a_host_kept(lab, launch, ticker):
    first = launch("--save-every", "job=5")
    root = next(m["host"] for m in first.wait_for_superstep(3)["machines"] if m["root"])
    signal_relay(lab, root, "STOP")
    ticker.release()
    printed = first.finish().stdout.split()
    again = launch().finish()
    assert again.status == 0 and len(printed) < 100 and "anew" not in again.stderr
    assert printed + again.stdout.split() == ticker.LINES
    assert launch().finish().stdout == ""


def test_lines_keep_their_order_if_the_root_moves_while_its_relay_is_silent(lab, launch, ticker):
    job = launch()
    root = next(machine for machine in job.wait_for_superstep(3)["machines"] if machine["root"])
    signal_relay(lab, root["host"], "STOP")
    lab.run(root["host"], "kill", "-TERM", root["pid"])
    others = [lab.disk(host) / "job/disk0/output" for host in "abc" if host != root["host"]]
    wait_until(lambda: any(path.read_text() for path in others), "another root's lines")
    time.sleep(1)  # in which they would be printed
    signal_relay(lab, root["host"], "CONT")
    assert ticker.finish(job) == ticker.LINES


@pytest.mark.parametrize("returns", ["in the run", "after the finish", "never"])
def test_lines_wait_for_those_that_a_host_holds_and_the_job_goes_on(lab, launch, ticker, returns):
    job = launch("--save-every", "job=5")
    root = next(machine for machine in job.wait_for_superstep(3)["machines"] if machine["root"])
    signal_relay(lab, root["host"], "STOP")
    lab.run(root["host"], "kill", "-TERM", root["pid"])
    wait_until(lambda: any(job.directory.glob(".polder-held-*")), "another root's lines", 30)
    later = job.status()["superstep"] + 10
    job.wait_for(lambda status: status["job_save"] > later, "a save during the gap")
    if returns == "in the run":
        signal_relay(lab, root["host"], "CONT")
        assert ticker.finish(job) == ticker.LINES
        return
    ticker.release()
    first = job.finish()
    assert first.status == 1
    signal_relay(lab, root["host"], "KILL")
    if returns == "never":
        shutil.rmtree(lab.disk(root["host"]) / "job")
    again = launch().finish()
    lines = (first.stdout + again.stdout).split()
    if returns == "never":
        assert again.status == 1 and lines == sorted(set(lines), key=int) and lines[-1] == "999"
    else:
        assert (again.status, lines) == (0, ticker.LINES)


def lose_launcher(job):
    stand_ins = [stand_in_of(job, one) for one in job.wait_for_superstep(3)["machines"]]
    for pid in [job.launcher.pid, *stand_ins]:
        os.kill(pid, signal.SIGKILL)


def wait_for_agents_to_end(lab):
    for host in "abc":
        wait_until(lambda: "--job-dir" not in lab.run(host, "ps", "-eww", "-o", "args"), "the end")


@pytest.mark.parametrize("where", ["from the archive", "on one host", "after an upgrade"])
def test_kept_lines_are_printed_wherever_the_job_goes_on(lab, launch, start_job, ticker, where):
    options = ["--archive", str(lab.shared / "archive")] * (where == "from the archive")
    name = lab.shared / "job" if where == "on one host" else "job"
    first = launch(*options, name=name)
    lose_launcher(first)
    ticker.release()
    wait_for_agents_to_end(lab)
    for host in "abc":
        if where == "from the archive":
            shutil.rmtree(lab.disk(host) / "job")
        if where == "after an upgrade":  # that release had only a short receipt
            lab.run(host, "sh", "-ec", "cd job/disk0; rm -f output-o*; truncate -s 24 receipt")
    if where == "after an upgrade":  # and no mark that this one reads
        next(first.directory.glob(".polder-printed-*")).unlink()
    if where == "on one host":
        again = start_job("--shape 3 --local 3", *ticker.command, directory=name).finish()
    else:
        again = launch(*options).finish()
    lines = list(dict.fromkeys((first.stdout + again.stdout).split()))
    assert (again.status, lines) == (0, ticker.LINES)


def test_a_refused_run_leaves_the_kept_lines_of_a_live_job(lab, launch, ticker):
    archive = lab.shared / "archive"
    first = launch("--archive", str(archive))
    lose_launcher(first)
    wait_until(lambda: list(archive.glob(".polder-held-*")), "lines in the archive")
    refused = launch("--archive", str(archive), "--port", "7900", name="other").finish()
    assert (refused.status, refused.stdout) == (2, "") and "is in use" in refused.stderr


def stop(job):
    """Returns what it has printed, once it has made a few supersteps."""
    wait_until(lambda: len(job.stdout.split()) > 2, "some lines", 30)
    job.launcher.terminate()
    result = job.finish()
    assert result.status == 75, result.stderr
    return result.stdout.split()


def test_runs_over_ssh_and_on_one_host_take_turns(lab, launch, start_job, ticker):
    name = lab.shared / "job"
    lines = stop(launch(name=name))
    lines += ticker.finish(start_job("--shape 3 --local 3", *ticker.command, directory=name))
    assert lines + ticker.finish(launch(name=name)) == ticker.LINES


def join_by_hand(lab, ticker, *options):
    """Starts an agent on each disk that a run over ssh has left."""
    flags = "--shape 3 --machines 3 --join a,b,c --dir job/disk0 --key job/disk0/key".split()
    command = [program("polder"), "run", *flags, *options, "--", *ticker.command]
    return [
        subprocess.Popen([*lab.on(host), *command], stdout=subprocess.PIPE, text=True)
        for host in "abc"
    ]


def halt_with_kept_lines(lab, job, once_lost=lambda: None):
    lose_launcher(job)
    once_lost()
    outputs = [*lab.folder.glob("disks/*/job/disk0/output"), *job.directory.glob("disk*/output")]
    wait_until(
        lambda: any(len(path.read_text()) > len(job.stdout) + 4 for path in outputs),
        "lines with no receipt",
    )
    stop_own = f"for disk in {job.directory}/disk*; do $0 stop --dir $disk; done; :"
    lab.run("a", "sh", "-c", stop_own, program("polder"))
    wait_for_agents_to_end(lab)


@pytest.mark.parametrize("where", ["over ssh", "on one host"])
def test_a_mistyped_resume_loses_no_kept_line(lab, launch, start_job, ticker, where):
    first = launch(name="job" if where == "over ssh" else lab.shared / "job")
    halt_with_kept_lines(lab, first)

    def resume(*command):
        if where == "over ssh":
            return launch(command=command)
        return start_job("--shape 3 --local 3", *command, directory=first.directory)

    refused = resume(*ticker.command, "typo").finish()
    assert (refused.status, refused.stdout) == (2, "")
    lines = first.stdout.split() + ticker.finish(resume(*ticker.command))
    assert list(dict.fromkeys(lines)) == ticker.LINES


@pytest.mark.parametrize("where", ["over ssh", "with no --dir left", "on one host"])
def test_a_new_job_does_not_print_the_kept_lines_of_the_last(lab, launch, start_job, ticker, where):
    first = launch(name=lab.shared / "job" if where == "on one host" else "job")
    lose_launcher(first)
    ticker.release()
    wait_for_agents_to_end(lab)
    if where == "with no --dir left":
        shutil.rmtree(first.directory)
    if where == "on one host":
        second = start_job("--shape 6 --local 3", *ticker.command, directory=first.directory)
    else:
        second = launch(shape="6")
    assert ticker.finish(second) == ticker.LINES and "unread-output" in second.stderr
    lines = (first.stdout + (first.directory / "unread-output").read_text()).split()
    assert list(dict.fromkeys(lines)) == ticker.LINES


def test_agents_that_are_started_by_hand_go_on_with_the_lines(lab, launch, ticker):
    first = launch()
    halt_with_kept_lines(lab, first)
    ticker.release()
    lines = first.stdout.split()
    for agent in join_by_hand(lab, ticker):
        lines += agent.communicate(timeout=30)[0].split()
    assert set(lines) == set(ticker.LINES)
    assert ticker.finish(launch()) == []


def test_a_refused_run_gives_the_archive_its_kept_lines_back(lab, launch, ticker):
    archive = ["--archive", str(lab.shared / "archive")]
    first = launch(*archive)
    halt_with_kept_lines(lab, first)
    for host in "abc":
        shutil.rmtree(lab.disk(host) / "job")
    refused = launch(*archive, name="other", shape="6").finish()
    assert (refused.status, refused.stdout) == (2, "")
    lines = first.stdout.split() + ticker.finish(launch(*archive))
    assert list(dict.fromkeys(lines)) == ticker.LINES


def clear_disks(lab, hosts):
    for host in hosts:
        lab.run(host, "sh", "-ec", "mv job/disk0/key .; rm -r job/disk0/*; mv key job/disk0")


def lines_of(agents, status=0):
    """Those of the agent that has the earliest come first."""
    outputs = [agent.communicate(timeout=PATIENCE_SECONDS)[0].split() for agent in agents]
    assert [agent.returncode for agent in agents] == [status] * len(agents)
    outputs.sort(key=lambda lines: [int(line) for line in lines[:1]])
    return [line for lines in outputs for line in lines]


@pytest.mark.parametrize("cleared", ["every disk", "the root's disk", "no disk"])
def test_agents_that_are_started_by_hand_print_the_archives_kept_lines(
    lab, launch, ticker, cleared
):
    archive = ["--archive", str(lab.shared / "archive")]
    first = launch(*archive)
    halt_with_kept_lines(lab, first)
    roots = [host for host in "abc" if (lab.disk(host) / "job/disk0/output").read_text()]
    clear_disks(lab, {"every disk": "abc", "the root's disk": roots, "no disk": ""}[cleared])
    ticker.release()
    later = lines_of(join_by_hand(lab, ticker, *archive))
    assert later == ticker.LINES[-len(later) :]
    assert list(dict.fromkeys(first.stdout.split() + later)) == ticker.LINES
    assert ticker.finish(launch(*archive)) == []


def test_the_archives_kept_lines_come_although_no_line_follows(lab, launch, ticker, monkeypatch):
    body = f"""
        import os, time
        for step in job.supersteps(1000):
            if not os.path.exists({str(ticker.command[1])!r}):
                time.sleep(0.1)
            while step.number == 5 and not os.path.exists({str(lab.shared / "lost")!r}):
                time.sleep(0.01)
            if job.rank == 0 and step.number == 5:
                step.print("12345")
    """
    monkeypatch.setenv("PYTHONPATH", PYTHON_ENV["PYTHONPATH"])
    once = types.SimpleNamespace(command=script(lab.shared, body))
    archive = ["--archive", str(lab.shared / "archive")]
    halt_with_kept_lines(lab, launch(*archive, command=once.command), (lab.shared / "lost").touch)
    clear_disks(lab, "abc")
    ticker.release()
    assert lines_of(join_by_hand(lab, once, *archive)) == ["12345"]


def test_a_new_job_that_is_started_by_hand_leaves_the_archives_kept_lines(lab, launch, ticker):
    archive = lab.shared / "archive"
    halt_with_kept_lines(lab, launch("--archive", str(archive)))
    ticker.release()
    agents = join_by_hand(lab, ticker, "--archive", str(archive), "--start-over")
    assert lines_of(agents) == ticker.LINES
    assert list(archive.glob(".polder-held-*"))


def test_a_resume_by_hand_does_not_print_the_kept_lines_of_the_job_before(lab, launch, ticker):
    halt_with_kept_lines(lab, launch())
    agents = join_by_hand(lab, ticker, "--start-over")
    assert select.select([agent.stdout for agent in agents], [], [], PATIENCE_SECONDS)[0]
    lab.run("a", program("polder"), "stop", "--dir", "job/disk0")
    lines = lines_of(agents, status=75)
    ticker.release()
    assert lines + lines_of(join_by_hand(lab, ticker)) == ticker.LINES


def test_kept_lines_that_were_printed_by_hand_do_not_come_again_over_ssh(lab, launch, ticker):
    archive = ["--archive", str(lab.shared / "archive")]
    halt_with_kept_lines(lab, launch(*archive))
    roots = [host for host in "abc" if (lab.disk(host) / "job/disk0/output").read_text()]
    for host in roots:
        lab.run(host, "cp", "-a", "job", "away")
    clear_disks(lab, roots)
    ticker.release()
    lines_of(join_by_hand(lab, ticker, *archive))
    for host in roots:
        lab.run(host, "sh", "-ec", "rm -r job; mv away job")
    assert ticker.finish(launch(*archive)) == []


def kept_lines(disk):
    printed, kept = struct.unpack_from("Q24xQ", (disk / "receipt").read_bytes())
    return (disk / "output").read_text()[printed:kept].split()


def test_kept_lines_come_again_if_the_disk_of_the_root_is_lost(lab, ssh, launch, ticker):
    first = launch("--save-every", "job=5000")
    root = next(one["host"] for one in first.wait_for_superstep(3)["machines"] if one["root"])
    lose_launcher(first)
    disk = lab.disk(root) / "job/disk0"
    wait_until(lambda: kept_lines(disk), "kept lines", 30)
    at_first = len(kept_lines(disk))
    wait_until(lambda: len(kept_lines(disk)) > 1.1 * at_first, "more, of which the voters hear")
    for host in "abc":
        lab.power_off(host)
    shutil.rmtree(lab.disk(root) / "job")
    for host in "abc":
        lab.power_on(host)
        ssh.serve(host)
    ticker.release()
    again = launch().finish()
    lines = list(dict.fromkeys((first.stdout + again.stdout).split()))
    assert (again.status, lines) == (0, ticker.LINES)


def test_a_new_job_on_one_host_does_not_print_the_lines_of_an_unsaved_one(
    lab, launch, start_job, ticker
):
    command = [shutil.copy(ticker.command[0], lab.shared), ticker.command[1]]
    first = launch("--save-every", "job=2000", name=lab.shared / "job", command=command)
    lose_launcher(first)
    wait_until(lambda: any(map(kept_lines, first.directory.glob("disk*"))), "kept lines", 30)
    for host in "abc":
        lab.power_off(host)
    kept = {line for disk in first.directory.glob("disk*") for line in kept_lines(disk)}
    with open(command[0], "ab") as rebuilt:
        rebuilt.write(b"\0")
    second = start_job("--shape 3 --local 3", *command, directory=first.directory)
    assert ticker.finish(second) == ticker.LINES and "unread-output" in second.stderr
    lines = (first.stdout + (first.directory / "unread-output").read_text()).split()
    assert list(dict.fromkeys(lines)) == ticker.LINES[: len(set(lines))]
    assert kept and kept <= set(lines)


@pytest.mark.parametrize("ends_by", ["a finish", "a stop"])
def test_kept_lines_that_are_away_with_their_host_fail_the_run(lab, launch, ticker, ends_by):
    first = launch()
    root = next(m["host"] for m in first.wait_for_superstep(3)["machines"] if m["root"])
    lose_launcher(first)
    folder = lab.disk(root) / "job"
    if ends_by == "a stop":
        output = folder / "disk0/output"
        wait_until(lambda: len(output.read_text()) > len(first.stdout) + 4, "lines with no receipt")
        lab.run(root, program("polder"), "stop", "--dir", "job/disk0")
    ticker.release()
    wait_for_agents_to_end(lab)
    hidden = folder.rename(folder.with_name("hidden"))
    again = launch().finish()
    assert again.status == 1 and f"`output` under {lab.work}/job" in again.stderr

    shutil.rmtree(folder)
    hidden.rename(folder)
    assert "unread-output" in launch().finish().stderr
    fetched = (first.directory / "unread-output").read_text()
    assert set((first.stdout + fetched + again.stdout).split()) == set(ticker.LINES)


def test_an_upgrade_from_the_first_release_repeats_no_line(lab, launch, ticker):
    first = launch()
    first.wait_for_superstep(3)
    first.launcher.terminate()
    printed = first.finish().stdout.split()
    for host in "abc":  # that release had none of these
        lab.run(host, "sh", "-ec", "cd job/disk0; rm output-o* receipt")
        (lab.disk(host) / "job/disk0/unread-output").write_text("older\n")
    again = launch()
    again.wait_for_superstep(len(printed) + 1)
    aside = [(lab.disk(host) / "job/disk0/unread-output").read_text().split() for host in "abc"]
    assert printed + ticker.finish(again) == ticker.LINES
    assert max(aside, key=len) == ["older", *printed]
    assert "may never have been printed" in again.stderr and "unread-output" in again.stderr


def test_kept_lines_keep_their_order_when_the_dir_is_lost(lab, ssh, launch, ticker):
    first = launch()
    root = next(m["host"] for m in first.wait_for_superstep(3)["machines"] if m["root"])
    lose_launcher(first)
    lab.run(root, program("polder"), "drain", "--dir", "job/disk0")
    ticker.release()
    wait_for_agents_to_end(lab)
    shutil.rmtree(first.directory)
    (lab.work / "login").write_text(
        f'case "$*" in *" {root} exec"*) sleep 2;; esac\nexec {ssh.command} "$@"\n'
    )
    ssh.command = "sh login"
    again = launch().finish()
    lines = list(dict.fromkeys((first.stdout + again.stdout).split()))
    assert (again.status, lines) == (0, ticker.LINES)


def test_last_lines_that_are_lost_with_the_root_fail_the_run(lab, launch):
    body = """
        import os, time
        for step in job.supersteps(1000):
            if not os.path.exists(GATE + "2"):
                time.sleep(0.1)
            while step.number == 3 and not os.path.exists(GATE):
                time.sleep(0.01)
            if job.rank == 0 and step.number < 5:
                step.print(step.number)
    """.replace(
        "GATE", repr(str(lab.shared / "gate"))
    )
    job = launch(
        "--save-every",
        "job=5",
        command=script(lab.shared, body),
        prefix=["env", f"PYTHONPATH={PYTHON_ENV['PYTHONPATH']}"],
    )
    root = next(machine for machine in job.wait_for_superstep(2)["machines"] if machine["root"])
    signal_relay(lab, root["host"], "STOP")
    (lab.shared / "gate").touch()
    job.wait_for(lambda status: status["job_save"] > 5, "a save that counts them as printed")
    lab.power_off(root["host"])
    (lab.shared / "gate2").touch()
    result = job.finish()
    assert result.status == 1 and "some of its lines" in result.stderr


def interrupt_twice(job):
    job.launcher.send_signal(signal.SIGINT)
    job.launcher.send_signal(signal.SIGUSR2)  # as a second one, which might merge with the first
    assert job.finish().status == 75


def test_a_second_ctrl_c_repeats_no_line(lab, launch):
    body = """
        import os
        for step in job.supersteps(10**9):  # so that it is printing whenever the signals come
            if job.rank == 0:
                step.print(step.number, "again" if os.path.exists(MARK) else "first")
    """.replace(
        "MARK", repr(str(lab.shared / "mark"))
    )
    command, prefix = script(lab.shared, body), ["env", f"PYTHONPATH={PYTHON_ENV['PYTHONPATH']}"]
    first = launch(command=command, prefix=prefix)
    wait_until(lambda: first.stdout.count("\n") > 200, "lines in quick succession")
    interrupt_twice(first)
    (lab.shared / "mark").touch()
    again = launch(command=command, prefix=prefix)
    wait_until(lambda: again.stdout.count("again") > 200, "the resume's lines", PATIENCE_SECONDS)
    numbers = (first.stdout.split() + stop(again))[::2]
    assert numbers == [str(number) for number in range(len(numbers))]


def test_a_second_ctrl_c_repeats_no_line_that_a_stalled_reader_has_taken(lab, launch):
    pipe, command = lab.shared / "pipe", [program("chatter"), 40, 1000, 100]
    os.mkfifo(pipe)
    first = launch(command=command, prefix=["sh", "-c", f'exec "$@" > {pipe}', "-"])
    with pipe.open() as reader:
        text = reader.read(150_000)
        first.wait_for_superstep(3)
        interrupt_twice(first)
        text += reader.read()
    again = launch(command=command).finish()
    numbers = [int(line.split()[0]) for line in (text + again.stdout).splitlines()]
    assert again.status == 0 and len(numbers) == 40_000 and numbers == sorted(set(numbers))


def test_an_interrupted_start_names_the_job_save(lab, ssh, launch):
    first = launch()
    first.wait_for_superstep(3)
    first.launcher.terminate()
    first.finish()
    saved = first.status()["saved"]
    (lab.work / "login").write_text('case "$*" in *relay) exec sleep 60;; esac')
    ssh.command = "sh login"
    second = launch()
    wait_until(lambda: processes_with(second, "stand-in --dir"), "the logins")
    second.launcher.terminate()
    assert f"job save at superstep {saved}" in second.finish().stderr
    assert second.status()["job_save"] == saved


@pytest.mark.parametrize("loses_launcher", [False, True])
def test_an_agents_files_do_not_grow_with_what_is_passed_on(lab, launch, loses_launcher):
    body = """
        import os, sys, time
        for step in job.supersteps(1300):
            while step.number == 5 and not os.path.exists(GATE):
                time.sleep(0.01)
            if job.rank == 0:
                print(step.number, "e" * 30_000, file=sys.stderr)
                step.print(step.number, "o" * LENGTH)
    """.replace(
        "GATE", repr(str(lab.shared / "gate"))
    )
    length = 1 if loses_launcher else 20_000
    job = launch(
        command=script(lab.shared, body.replace("LENGTH", str(length))),
        prefix=["env", f"PYTHONPATH={PYTHON_ENV['PYTHONPATH']}"],
    )
    if loses_launcher:
        lose_launcher(job)
    (lab.shared / "gate").touch()
    if loses_launcher:
        wait_for_agents_to_end(lab)
    else:
        result = job.finish()
        assert result.stdout.splitlines() == [f"{n} {'o' * length}" for n in range(1300)]
        assert result.stderr.count("e") > 1300 * 30_000 and "\0" not in result.stderr
    for name, mebibytes in (("output", 9), ("messages", 25)):
        files = [(lab.disk(host) / "job/disk0" / name).stat() for host in "abc"]
        assert max(file.st_blocks * 512 for file in files) < mebibytes << 20
    assert max(file.st_size for file in files) > 1300 * 30_000


def test_a_start_over_on_blank_hosts_discards_its_own_archived_save(lab, launch, ticker):
    archive = ["--archive", str(lab.shared / "archive")]
    first = launch(*archive)
    first.wait_for_superstep(3)
    first.launcher.terminate()
    assert first.finish().status == 75
    for host in "abc":
        shutil.rmtree(lab.disk(host) / "job")
    assert ticker.finish(launch(*archive, "--start-over")) == ticker.LINES


def test_a_host_with_only_the_archives_mount_point_is_named(lab, launch):
    for host in "abc":
        (lab.disk(host) / "archive").mkdir()
    result = launch("--archive", "archive").finish(30)
    assert result.status == 2 and "does not see --archive" in result.stderr
