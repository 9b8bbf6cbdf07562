"""A save that was reported is never dropped, passed over or run twice: on one host."""

import re
import shutil
import signal
from pathlib import Path

import pytest

from faults.injuries import crash, members, wait_until_protected, wait_until_whole
from faults.mixer import Mixer
from local_cluster import BUILD, program, wait_until
from scripted import PYTHON_ENV, script

REFUSED, HALTED = 2, 75
NEVER = "--save-every job=100000"


@pytest.fixture
def archive(tmp_path):
    return tmp_path / "archive"


@pytest.fixture
def start(start_job, tmp_path, monkeypatch):
    """Starts a ticker in the named folder. It crawls until `finish`."""
    monkeypatch.chdir(tmp_path)

    def start_in(folder, options="", *words, machines=3, env=None):
        flags = f"--shape 6 --local {machines} {NEVER} {options}"
        command = [program("ticker"), tmp_path / "gate", *words]
        return start_job(flags, *command, directory=tmp_path / folder, env=env)

    return start_in


def stop(job):
    job.wait_for(lambda status: status["state"] == "running" and len(job.stdout.split()) > 1)
    job.launcher.terminate()
    assert job.finish().status == HALTED
    return job.status()["saved"]


def finish(job):
    """Returns where it began."""
    gate = job.directory.with_name("gate")
    gate.touch()
    result = job.finish()
    gate.unlink()
    assert result.status == 0 and "999" in result.stdout.split(), result.stderr
    return job.status()["resumed_from"]


def offered_runs(job):
    """By superstep, of a command that is refused for two histories."""
    refused = job.finish()
    assert refused.status == REFUSED and not refused.stdout, refused
    assert "--resume-from" in refused.stderr, refused.stderr
    runs = re.findall(r"Run (\S+) is at superstep (\d+)", refused.stderr)
    return {int(superstep): run for run, superstep in runs}


def run_another_job(start, folder, options=""):
    for more in ["", "--start-over"]:
        finish(start(folder, f"{options} {more}", "another"))


def test_a_host_of_a_finished_job_replaces_one_of_a_saved_job(start, tmp_path):
    run_another_job(start, "theirs")
    saved = stop(start("ours"))
    shutil.rmtree(tmp_path / "ours/m2")
    shutil.copytree(tmp_path / "theirs/m2", tmp_path / "ours/m2")
    assert finish(start("ours")) == saved


def test_what_the_first_release_left_is_not_in_the_way(start, tmp_path, archive):
    (archive / "saves").mkdir(parents=True)
    (tmp_path / "job/m0").mkdir(parents=True)
    for name in ["lock", "key", "m0/lock"]:
        (tmp_path / "job" / name).touch()
    finish(start("job", f"--archive {archive}"))


def test_a_used_archive_does_not_hide_the_disks(start, archive):
    run_another_job(start, "theirs", f"--archive {archive}")
    saved = stop(start("ours"))
    assert finish(start("ours", f"--archive {archive}")) == saved


def test_used_disks_do_not_hide_the_archive(start, archive):
    run_another_job(start, "theirs")
    saved = stop(start("ours", f"--archive {archive}"))
    assert finish(start("theirs", f"--archive {archive}")) == saved


@pytest.mark.parametrize("words", [[], ["another"]])
def test_an_archive_serves_one_live_run(start, archive, words):
    first = start("first", f"--archive {archive}")
    first.wait_for_superstep(1)
    second = start("second", f"--archive {archive}", *words).finish(60)
    assert second.status == REFUSED and "is in use" in second.stderr and not second.stdout
    saved = stop(first)
    assert finish(start("third", f"--archive {archive}")) == saved


def test_a_run_that_was_frozen_gives_way_to_its_resume(start, archive):
    saved = stop(start("old", f"--archive {archive}"))
    old = start("old", f"--archive {archive}")
    machines = old.wait_for_superstep(saved + 1)["machines"]
    for machine in machines:
        old.signal_machine(machine, signal.SIGSTOP)
    new = start("new", f"--archive {archive}")
    wait_until(lambda: new.stdout, "the resume's first line")
    for machine in machines:
        old.signal_machine(machine, signal.SIGCONT)
    assert old.finish(60).status == HALTED
    assert finish(new) == saved


def test_only_a_flag_goes_back_to_an_older_save(start, archive):
    older = stop(start("here", f"--archive {archive}"))
    saved = stop(start("there", f"--archive {archive}"))
    [damaged] = archive.glob(f"saves/*-superstep-{saved}-*-seat-1")
    damaged.write_bytes(b"")
    refused = start("here", f"--archive {archive}").finish(60)
    assert refused.status == REFUSED and damaged.name in refused.stderr
    assert finish(start("here", f"--archive {archive} --accept-older-save")) == older


def test_old_disks_do_not_pass_for_the_newest_beside_a_damaged_record(start, archive):
    stop(start("here", f"--archive {archive}"))
    saved = stop(start("there", f"--archive {archive}"))
    (archive / "record").write_bytes(b"")
    assert finish(start("here", f"--archive {archive}")) == saved


@pytest.mark.parametrize("place", ["job", "archive"])
def test_a_backup_copied_over_a_later_save_is_refused(start, tmp_path, archive, place):
    options = f"--archive {archive}" * (place == "archive")
    stop(start("job", options))
    backup = shutil.copytree(tmp_path / place, tmp_path / "backup")
    later = stop(start("job", f"{options} --accept-changed-program"))
    shutil.copytree(backup, tmp_path / place, dirs_exist_ok=True)
    folder = "job" if place == "job" else "new"
    (tmp_path / "gate").touch()
    runs = offered_runs(start(folder, f"{options} --accept-changed-program"))
    options += f" --resume-from {runs[later]}"
    refused = start(folder, options).finish()
    assert refused.status == REFUSED and "--accept-changed-program" in refused.stderr
    assert finish(start(folder, f"{options} --accept-changed-program")) == later


TICKS_WITH_A_MODULE = """
    import os, time, rates
    for step in job.supersteps(1000):
        time.sleep(0 if os.path.exists("gate") else 0.2)
        if job.rank == 0:
            step.print(step.number)
"""


@pytest.mark.parametrize("name", ["ticker", "rates.py"])
def test_a_damaged_record_lets_no_backup_resume_a_later_program(
    start_job, tmp_path, monkeypatch, name
):
    monkeypatch.chdir(tmp_path)
    code, folder = tmp_path / name, tmp_path / "job"
    if name == "ticker":
        shutil.copy(program("ticker"), code)
        command = [code, tmp_path / "gate"]
    else:
        code.write_text("RAIN = 1\n")
        command = script(tmp_path, TICKS_WITH_A_MODULE)
    original = code.read_bytes()

    def start(flag=""):
        options = f"--shape 6 --local 3 --spares 1 {NEVER} {flag}"
        return start_job(options, *command, directory=folder, env=PYTHON_ENV)

    first = start()
    wait_until((folder / "m3/record").exists, "the spare's record")
    saved = stop(first)
    backup = shutil.copytree(folder, tmp_path / "backup")
    code.write_bytes(original + b"# a patch")
    assert stop(start("--accept-changed-program")) > saved
    code.write_bytes(original)
    shutil.copytree(backup, folder, dirs_exist_ok=True)
    for save in folder.glob("m*/saves/*"):  # only the spare's record is left
        save.parent.with_name("record").write_bytes(b"")
    (tmp_path / "gate").touch()
    last = start()
    assert last.finish().status == REFUSED or last.status()["resumed_from"] == saved


def test_a_save_from_the_archive_gets_its_copies_on_disks(start, archive):
    saved = stop(start("here", f"--archive {archive}"))
    moved = start("there", f"--archive {archive}")
    moved.wait_for(lambda status: status["state"] == "running" and status["pods"][0]["protected"])
    moved.kill()
    assert len(list(moved.directory.glob("m*/saves/*"))) == 9
    assert finish(start("there")) == saved


def test_the_disks_make_up_for_a_damaged_archive(start, archive):
    saved = stop(start("job", f"--archive {archive}", machines=6))
    for path in archive.glob("saves/*"):
        content = bytearray(path.read_bytes())
        content[-20] ^= 1
        path.write_bytes(content)
    assert finish(start("job", f"--archive {archive}")) == saved


@pytest.mark.parametrize("source", ["archive", "a spare"])
def test_a_slow_read_is_no_cut(start, tmp_path, archive, source):
    options = (
        f"--cut-off-after 5 --archive {archive}" if source == "archive" else "--cut-off-after 5"
    )
    saved = stop(start("job", options, machines=6))
    if source == "archive":
        shutil.rmtree(tmp_path / "job")
    slow = {"LD_PRELOAD": str(BUILD / "lib/libslow_reads.so")}
    assert finish(start("job", options, env=slow)) == saved


@pytest.mark.parametrize("how", ["from the archive", "with a changed program"])
def test_the_job_save_after_a_halt_fits_every_resume(start_job, tmp_path, archive, how):
    mixer = Mixer(tmp_path / "mixer", "2x3")
    options = f"--shape 2x3 --local 6 {NEVER} --save-every pod=1 --no-respawn --cut-off-after 3"

    def start(more=""):
        flags = f"{options} --archive {archive} {more}"
        return start_job(flags, *mixer.command, directory=tmp_path / "job")

    first = start()
    first.wait_for(lambda now: now["pods"] and now["superstep"] >= 3)
    one, other, _ = members(wait_until_whole(first), 1)
    crash([one])
    wait_until_protected(first, without=[one])
    crash([other])
    assert first.finish().status == HALTED
    second = start()
    saved = wait_until_whole(second, saved=1)["saved"]
    second.kill()
    if how == "from the archive":
        shutil.rmtree(second.directory)
    last = start("" if how == "from the archive" else "--accept-changed-program")
    assert (last.wait_for_superstep(1)["resumed_from"] or 0) >= saved


def test_an_accepted_input_holds_on_disks_that_were_away(start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    reader = """
        import os, sys, time
        rain = int(open(sys.argv[1]).read())
        for step in job.supersteps(1000):
            for _ in step.pod.supersteps(1):
                time.sleep(0 if os.path.exists("gate") else 0.2)
            if job.rank == 0:
                step.print(step.number)
    """
    folder, rain = tmp_path / "job", tmp_path / "rain.txt"
    command = [*script(tmp_path, reader), rain]

    def start(flag=""):
        options = f"--shape 2x3 --local 6 {NEVER} {flag}"
        return start_job(options, *command, directory=folder, env=PYTHON_ENV)

    rain.write_text("1")
    first = start()
    away = [Path(machine["dir"]).name for machine in members(wait_until_whole(first), 1)[1:]]
    saved = stop(first)
    for name in away:
        (folder / name).rename(tmp_path / name)
    rain.write_text("1000")
    second = start("--accept-changed-inputs")
    second.wait_for_superstep(saved + 3)
    second.kill()
    for name in away:
        shutil.rmtree(folder / name, ignore_errors=True)  # a spare may not have made it
        (tmp_path / name).rename(folder / name)
    (tmp_path / "gate").touch()
    result = start().finish()
    assert result.status == 0, result.stderr


def test_an_input_that_another_history_accepted_is_not_accepted_in_this_one(
    start_job, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    reader = """
        import os, sys, time
        rain = int(open(sys.argv[1]).read())
        for step in job.supersteps(1000):
            time.sleep(0 if os.path.exists("gate") else 0.2)
            step.print(rain)
    """
    folder, rain = tmp_path / "job", tmp_path / "rain.txt"
    command = [*script(tmp_path, reader), rain]

    def start(flag=""):
        options = f"--shape 3 --local 3 {NEVER} {flag}"
        return start_job(options, *command, directory=folder, env=PYTHON_ENV)

    rain.write_text("1")
    saved = stop(start())
    shutil.copytree(folder, tmp_path / "backup")
    rain.write_text("1000")
    assert stop(start("--accept-changed-inputs")) > saved
    folder.rename(tmp_path / "abandoned")
    (tmp_path / "backup").rename(folder)
    restored = start()
    restored.wait_for_superstep(saved + 3)
    restored.kill()
    for number in range(2):  # so that one of them gets a seat
        (tmp_path / f"abandoned/m{number}").rename(folder / f"m{number + 7}")
    shutil.rmtree(folder / "m2")

    (tmp_path / "gate").touch()
    result = start(f"--resume-from {offered_runs(start())[saved]}").finish()
    assert result.status == 0 and set(result.stdout.split()) == {"1"}, result.stderr


@pytest.fixture
def start_edition(start_job, tmp_path, archive, monkeypatch):
    """As `start`, with the archive, and with a ticker whose bytes end in `patch`."""
    monkeypatch.chdir(tmp_path)
    ticker = tmp_path / "ticker"

    def start_in(folder, options="", patch=b""):
        ticker.unlink(missing_ok=True)
        ticker.write_bytes(Path(program("ticker")).read_bytes() + patch)
        ticker.chmod(0o755)
        flags = f"--shape 6 --local 3 {NEVER} --archive {archive} {options}"
        return start_job(flags, ticker, tmp_path / "gate", directory=tmp_path / folder)

    return start_in


def test_resumes_that_never_reached_the_archive_outrank_no_later_run(start_edition, archive):
    stop(start_edition("here"))
    shutil.rmtree(archive / "ledgers")
    (archive / "ledgers").touch()  # so that it takes no record, as if it were full
    for _ in range(2):
        assert start_edition("there").finish().status == HALTED
    (archive / "ledgers").unlink()
    saved = stop(start_edition("here", "--accept-changed-program", b"mended"))
    archive.with_name("gate").touch()
    refused = start_edition("there").finish()
    assert refused.status == REFUSED and "--accept-changed-program" in refused.stderr
    assert finish(start_edition("there", patch=b"mended")) == saved


def test_a_save_that_a_restore_gave_up_does_not_return(start_edition, tmp_path, archive):
    first = stop(start_edition("old"))
    backup = shutil.copytree(archive, tmp_path / "backup")
    given_up = start_edition("old")
    given_up.wait_for_superstep(first + 15)
    abandoned = stop(given_up)
    shutil.rmtree(archive)
    backup.rename(archive)
    stop(start_edition("new", "--accept-changed-program", b"mended"))
    saved = stop(start_edition("new", patch=b"mended"))
    runs = offered_runs(start_edition("old", "--accept-older-save", b"mended"))
    assert runs.keys() == {abandoned, saved}
    assert finish(start_edition("old", f"--resume-from {runs[saved]}", b"mended")) == saved


@pytest.mark.parametrize("choice", ["restored", "given up"])
def test_a_disk_that_returns_after_a_restore_is_a_second_history(start, tmp_path, choice):
    first = stop(start("job"))
    backup = shutil.copytree(tmp_path / "job", tmp_path / "backup")
    given_up = start("job")
    given_up.wait_for_superstep(first + 15)
    saves = {"given up": stop(given_up)}
    (tmp_path / "job").rename(tmp_path / "abandoned")
    backup.rename(tmp_path / "job")
    saves["restored"] = stop(start("job"))
    (tmp_path / "abandoned/m0").rename(tmp_path / "job/m7")

    (tmp_path / "gate").touch()
    files = set(tmp_path.glob("job/m*/saves/*"))
    runs = offered_runs(start("job"))
    assert runs.keys() == set(saves.values())
    assert set(tmp_path.glob("job/m*/saves/*")) == files
    (tmp_path / "gate").unlink()
    chosen = start("job", f"--resume-from {runs[saves[choice]]}")
    saved = stop(chosen)
    assert chosen.status()["resumed_from"] == saves[choice]
    assert finish(start("job")) == saved
