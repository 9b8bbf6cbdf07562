"""Small MPI programs, each of which meets one fault at a gate."""

import contextlib
import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from local_cluster import has_exited, signal_processes, wait_until
from mpi_programs import CALM, build, inside, needs_image, with_trap

pytestmark = needs_image

ALONE = f"--shape 2 --local 1 --save-every job=1000000 {CALM}"


@pytest.fixture(scope="module")
def ordeals(tmp_path_factory):
    return build(tmp_path_factory.mktemp("ordeals"), "polder-mpicxx", "ordeals.cpp", "-fopenmp")


class Ordeal:
    def __init__(self, start_job, folder, program):
        self.start_job, self.folder, self.program = start_job, folder, program
        self.home = folder / "home"
        self.case, self.options, self.script, self.runs = "", ALONE, 'exec "$@"', 0
        self.wrapper = []
        self.stage()

    def stage(self):
        self.home.mkdir()
        (self.home / "input").write_text("....")
        (self.home / "large").write_text("a" * 200000)
        with (self.home / "huge").open("w") as file:
            file.truncate(70 << 20)

    def start(self):
        self.runs += 1
        how = {"prefix": inside(self.home, self.script), "directory": self.folder / "job"}
        late = {"LATE": str(self.runs % 2)}
        return self.start_job(self.options, *self.wrapper, self.program, self.case, env=late, **how)

    def open(self, gate):
        (self.folder / f"gate-{gate}").touch()

    def reach(self, gate, job=None):
        job = job or self.start()
        if gate == "fault":
            self.open("start")
        wait_until(lambda: f"at {gate}" in job.stdout or job.launcher.poll() is not None, gate)
        assert job.launcher.poll() is None, job.stderr
        return job

    def stop_at(self, gate, job=None):
        job = self.reach(gate, job)
        job.launcher.terminate()
        assert job.finish().status == 75

    def finish(self, job=None):
        self.open("fault")
        return (job or self.start()).finish()

    def answer(self, job=None):
        result = self.finish(job)
        assert result.status == 0, result.stderr
        return " ".join(line for line in result.stdout.splitlines() if not line.startswith("at "))

    def replay(self):
        self.reach("fault").kill()

    def stop(self):
        self.stop_at("fault")

    def two_stops(self):
        self.stop_at("start")
        self.stop()

    def stop_and_replay(self):
        self.stop_at("start")
        self.replay()

    def delivery(self):
        self.stop()
        (self.home / "next").write_text("BBBB")
        (self.home / "next").rename(self.home / "input")

    def other_disk(self):
        self.stop()
        self.home.rename(self.folder / "old")
        self.stage()

    def disk_without_yesterday(self):
        (self.home / "yesterday").mkdir()
        self.other_disk()

    def disk_with_collected_files(self):
        self.stop_at("start")
        shutil.copytree(self.home, self.folder / "collected", ignore=shutil.ignore_patterns(".*"))
        self.stop()
        shutil.rmtree(self.home)
        (self.folder / "collected").rename(self.home)

    def copied_folder(self):
        self.stop()
        shutil.copytree(self.home.rename(self.folder / "old"), self.home)

    def lost_table(self):
        self.stop()
        (self.home / "table").unlink()


@pytest.fixture
def ordeal(start_job, tmp_path, ordeals):
    return Ordeal(start_job, tmp_path, ordeals)


@pytest.mark.parametrize(
    "case, fault, answer",
    [
        ("records_of_all", "lost_table", "ABC."),
        ("records_of_all", "other_disk", "ABC."),
        ("edits_by_command", "other_disk", "5"),
        ("keeps_what_a_command_replaced", "stop", "oldnew"),
        ("keeps_what_a_command_replaced", "replay", "oldnew"),
        ("flushes_for_another_thread", "replay", "ababab"),
        ("sleeps_until_a_set_time", "replay", "xxx"),
        ("shortens_a_removed_file", "stop_and_replay", "4"),
        ("maps_a_delivery", "delivery", "....BBBB ....BBBB"),
        ("rotates_anothers_log", "copied_folder", "headtail"),
        ("builds_on_a_command", "other_disk", "headtail"),
        ("builds_on_a_link", "other_disk", "headtail"),
        ("finds_its_folder_made", "disk_without_yesterday", "written"),
        ("merges_its_parts", "other_disk", "3 abc"),
        ("overwrites_as_fortran_does", "other_disk", "headtail"),
        ("renames_its_folder", "disk_with_collected_files", "second"),
        ("passes_on_a_variable", "stop", "11"),
        ("relinks_its_latest_frame", "other_disk", "second"),
        ("clears_up_by_whole_paths", "other_disk", "1 new"),
        ("makes_sure_in_threads", "replay", "done"),
        ("deletes_as_fortran_does", "replay", "absent"),
        ("updates_tiny_files", "replay", "ab"),
        ("replaces_restart", "replay", "new"),
        ("overwrites_restart", "replay", "new"),
        ("reads_anothers_board", "two_stops", "AB.."),
        ("writes_what_another_renamed", "replay", "latenext"),
        ("writes_what_another_renamed", "stop", "latenext"),
        ("writes_what_another_renamed", "copied_folder", "latenext"),
        ("logs_in_a_thread", "replay", "each once"),
        ("reads_in_threads", "replay", "zeroone"),
        ("commands_beside_openmp", "replay", "x" * 10),
        ("draws_a_seed", "replay", "one seed"),
        ("times_itself", "stop", "time has passed"),
    ],
)
def test_the_answer_is_that_of_a_calm_run(ordeal, case, fault, answer):
    ordeal.case = case
    getattr(ordeal, fault)()
    assert ordeal.answer() == answer


def test_a_newer_template_does_not_pass_for_the_filled_file(ordeal):
    ordeal.case = "fills_template"
    ordeal.other_disk()
    for _ in range(2):
        (ordeal.home / "input").write_text("....")
        assert "goes on with input" in ordeal.finish().stderr
    shutil.copy2(ordeal.folder / "old/input", ordeal.home)
    assert ordeal.answer() == "ABCD"


def test_a_snapshot_gets_the_file_that_only_another_rank_reads(ordeal):
    ordeal.case = "hands_over"
    ordeal.stop_at("start")
    shutil.copytree(ordeal.home, ordeal.folder / "snapshot")
    ordeal.stop()
    shutil.rmtree(ordeal.home)
    (ordeal.folder / "snapshot").rename(ordeal.home)
    assert ordeal.answer() == "second"


def test_one_open_file_never_gives_two_versions(ordeal):
    ordeal.case = "reads_in_halves"
    ordeal.stop_at("start")
    ordeal.replay()
    (ordeal.home / "next").write_text("BBBB")
    (ordeal.home / "next").rename(ordeal.home / "input")
    result = ordeal.finish()
    assert "input has changed since the program read it" in result.stderr, result.stdout
    (ordeal.home / "input").write_text("....")
    assert ordeal.answer() == "...."


def test_equal_reads_are_kept_once(ordeal):
    ordeal.case = "rereads"
    ordeal.replay()
    files = filter(Path.is_file, (ordeal.folder / "job").rglob("*"))
    assert sum(path.stat().st_size for path in files) < 30 << 20
    assert ordeal.answer() == "done"


def test_a_resume_after_a_halt_keeps_what_pods_wrote_before_their_saves(ordeal):
    ordeal.case = "frames_of_pods"
    ordeal.options = "--shape 2x3 --local 6 --no-respawn --cut-off-after 3 --save-every pod=8"
    job = ordeal.start()

    def all_have_saved(status):
        return status["pods"] and all(p["saved"] > 24 and p["protected"] for p in status["pods"])

    for machine in job.wait_for(all_have_saved)["machines"]:
        if any(worker["rank"] == 5 for worker in machine["workers"]):
            job.signal_machine(machine)
    saved = job.wait_for(lambda status: status["pods"][1]["rollbacks"])["pods"][1]["saved"]
    for machine in job.wait_for(lambda status: status["pods"][1]["saved"] > saved + 8)["machines"]:
        if any(worker["rank"] == 4 for worker in machine["workers"]):
            job.signal_machine(machine)
    assert job.finish().status == 75
    assert ordeal.answer() == ""
    assert [path.read_text() for path in ordeal.home.glob("table*")] == ["xxxx"] * 2


@pytest.mark.parametrize("both_are_in_doubt", [False, True])
def test_one_rank_gets_a_lock_although_the_loser_crashes(ordeal, both_are_in_doubt):
    if both_are_in_doubt:
        (ordeal.folder / "stand-still-as-the-winner").touch()
    ordeal.case, ordeal.wrapper = "races_for_a_lock", with_trap(ordeal.folder)
    (ordeal.folder / "die-as-the-loser").touch()
    job = ordeal.start()
    wait_until(lambda: not (ordeal.folder / "die-as-the-loser").exists(), "the crash")
    result = job.finish()
    assert (result.stdout.strip() if result.status == 0 else ordeal.answer()) == "1"


def test_the_job_goes_on_beside_a_machine_that_froze_amid_its_changes(ordeal):
    ordeal.case, ordeal.wrapper = "appends", with_trap(ordeal.folder)
    ordeal.options = "--shape 3 --local 3 --spares 1"
    job = ordeal.reach("start")
    job.wait_for(lambda status: status["pods"] and status["pods"][0]["protected"])
    (ordeal.folder / "freeze-before").touch()
    ordeal.reach("fault", job)
    worker, agent = map(int, os.readlink(ordeal.folder / "frozen").split())
    signal_processes([worker, agent], signal.SIGCONT)
    wait_until(lambda: has_exited(worker), "the end of the frozen worker")
    assert ordeal.answer(job) == "abnew"


def test_no_clock_lingers_in_freed_memory(ordeal):
    ordeal.case, ordeal.options = "looks_at_freed_memory", ALONE.replace("shape 2", "shape 5")
    ordeal.replay()
    assert ordeal.answer() == "alike"


def test_a_full_disk_before_the_first_job_save_doubles_nothing(ordeal):
    ordeal.case, ordeal.wrapper = "appends", with_trap(ordeal.folder)
    job = ordeal.reach("start")
    (ordeal.folder / "fill-before").touch()
    ordeal.open("start")
    assert "No space left" in job.finish().stderr
    assert ordeal.answer() == "abnew"


def test_a_removed_name_on_another_disk(ordeal):
    ordeal.case = "removes_input"
    ordeal.other_disk()
    os.utime(ordeal.home / "input", (0, 0))
    assert ordeal.answer() == "today"


def test_a_name_that_was_absent_when_the_rank_removed_it(ordeal):
    ordeal.case = "removes_what_is_absent"
    (ordeal.home / "input").unlink()
    ordeal.other_disk()
    os.utime(ordeal.home / "input", (0, 0))
    assert ordeal.answer() == "today"


def test_a_delivery_under_such_a_name_stays(ordeal):
    ordeal.case = "removes_what_is_absent"
    (ordeal.home / "input").unlink()
    ordeal.other_disk()
    assert ordeal.answer() == "....today"


def test_others_may_take_a_large_file_that_a_command_made(ordeal):
    ordeal.case = "unpacks_what_is_absent"
    job = ordeal.reach("fault")
    (ordeal.home / "unpacked").unlink()
    ordeal.stop_at("fault", job)
    assert ordeal.answer() == str(1 << 20)


@pytest.mark.xfail(strict=True, reason="mpi-moved-rank-does-not-unpack-its-input-again")
def test_a_moved_rank_can_unpack_its_input_again(ordeal):
    ordeal.case = "unpacks_what_is_absent"
    ordeal.other_disk()
    assert ordeal.answer() == str(1 << 20)


def test_a_folder_that_a_command_has_renamed_keeps_its_files(ordeal):
    ordeal.case = "builds_on_a_moved_folder"
    ordeal.other_disk()
    assert ordeal.answer() == "headtail"


def test_a_command_outlives_the_first_runs_temporary_folder(ordeal):
    ordeal.case = "uses_a_temporary_file"
    ordeal.script = 'mkdir tmp$LATE; export TMPDIR=$PWD/tmp$LATE; exec "$@"'
    ordeal.stop()
    shutil.rmtree(ordeal.home / "tmp1")
    assert ordeal.answer() == "0"


def test_a_newer_file_of_a_removed_name_may_be_a_delivery(ordeal):
    ordeal.case = "removes_input"
    ordeal.other_disk()
    assert "removed or renamed input on another disk" in ordeal.finish().stderr
    assert ordeal.answer() == "....today"


def test_standard_input_goes_on_where_the_script_left_it(ordeal):
    ordeal.case, ordeal.script = "echoes_settings", '{ read header; exec "$@"; } < ../deck'
    (ordeal.folder / "deck").write_text("header\nrest")
    assert ordeal.answer() == "rest...."


@pytest.mark.parametrize("script", ['exec "$@" < input', 'exec "$@" < <(cat input)'])
def test_standard_input_outlives_the_launcher(ordeal, script):
    ordeal.case, ordeal.script = "echoes_settings", script
    job = ordeal.reach("fault")
    job.launcher.kill()
    job.launcher.wait()
    ordeal.open("fault")
    wait_until(lambda: not job.processes(), "the job's end")
    assert (ordeal.home / "settings").read_text() == "........"


def test_what_a_command_wrote_is_synced(ordeal):
    ordeal.case, ordeal.wrapper = "edits_by_command", with_trap(ordeal.folder)
    (ordeal.folder / "unsynced").touch()
    ordeal.replay()
    assert not (ordeal.folder / "unsynced").exists()


def test_a_fresh_opening_sees_a_commands_edit_of_an_argument(ordeal):
    ordeal.case, ordeal.script = "reopens_after_a_command", 'exec "$@" input'
    assert ordeal.answer() == "....second"


def test_a_removed_file_outlives_its_closing_if_a_save_has_it_open(ordeal):
    ordeal.case = "closes_a_removed_file"
    ordeal.stop_at("start")
    ordeal.replay()
    assert [pin.stat().st_size for pin in ordeal.folder.rglob("*.open-in-0")] == [17 << 20]
    assert ordeal.finish().status == 0


def test_no_write_lands_in_what_another_ranks_command_put_in_the_files_place(ordeal):
    ordeal.case = "writes_what_anothers_command_replaced"
    ordeal.options = f"--shape 3 --local 3 --save-every job=1000000 {CALM}"
    job = ordeal.reach("fault")
    os.kill(job.processes(b"POLDER_CHANNEL=")[0], signal.SIGKILL)
    assert ordeal.answer(job) == "new"


def test_nor_in_a_resume(ordeal):
    ordeal.case = "writes_what_anothers_command_replaced"
    ordeal.replay()
    assert "what was log, but a command may have" in ordeal.finish().stderr
    assert (ordeal.home / "log").read_text() == "new"


@pytest.mark.parametrize("remedy", ["a copy", "a waiver", "a copy over an older version"])
def test_a_command_misses_no_large_file(ordeal, remedy):
    ordeal.case = "merges_large_parts"
    ordeal.other_disk()
    if "older" in remedy:
        (ordeal.home / "part1").write_text("old")
    result = ordeal.finish()
    assert result.status == 1 and "`ls part* > all`, but this machine lacks part1" in result.stderr
    assert not (ordeal.home / "all").exists()
    if remedy == "a waiver":
        Path(re.search(r"or create (\S+)", result.stderr)[1]).touch()
    else:
        shutil.copy2(ordeal.folder / "old/part1", ordeal.home)
    assert ordeal.answer().strip() == ("part2" if remedy == "a waiver" else "part1 part2")


@pytest.mark.parametrize(
    "command, runs",
    [
        ("mkdir -p out && echo 'it is; done' > out/log 2>&1; cp -p 'input' out/", True),
        ("gzip -9 -c input | wc -c >> size", True),
        ("cat < out/frame", False),
        ("echo more >> ./out/../out/frame", False),
        ("rm -f out/frame", False),
        ("mv out/ done", False),
        ("cp -r . ../copy", False),
        ("sh ../merge", False),
    ],
)
def test_only_a_command_that_is_understood_runs_without_a_large_file(ordeal, command, runs):
    ordeal.case = "runs_a_command_beside_a_frame"
    (ordeal.folder / "command").write_text(command)
    ordeal.other_disk()
    result = ordeal.finish()
    assert (result.status, "lacks out/frame" in result.stderr) == (not runs, not runs), result


def test_a_replay_on_another_disk_writes_although_the_rank_had_come_to_its_end(ordeal):
    ordeal.case, ordeal.wrapper = "hands_over", with_trap(ordeal.folder)
    trap = ordeal.folder / "stand-still-at-the-end"
    trap.touch()
    job = ordeal.reach("fault")
    ordeal.open("fault")
    wait_until(lambda: not trap.exists(), "the removal of the notes")
    job.kill()
    ordeal.home.rename(ordeal.folder / "old")
    ordeal.stage()
    assert ordeal.finish().status == 0
    assert (ordeal.home / "state").read_text() == "second"


def test_a_mapping_does_not_keep_a_script_from_running(ordeal):
    ordeal.case = "runs_a_mapped_script"
    assert ordeal.answer() == "0"


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy])
@pytest.mark.parametrize("fault", ["stop", "replay"])
def test_a_log_that_is_restored_without_the_notes_gets_no_gap(ordeal, copy, fault):
    ordeal.case = "logs_between_gates"
    ordeal.stop_at("start")
    copy(ordeal.home / "log", ordeal.folder / "backup")
    ordeal.open("start")
    ordeal.stop_at("middle")
    ordeal.open("middle")
    getattr(ordeal, fault)()
    (ordeal.home / "log").unlink()
    copy(ordeal.folder / "backup", ordeal.home / "log")
    assert ordeal.answer() == "abcd"


def log_beside_a_command(ordeal, command):
    """Leaves a save with `ab` in the log, after which `c` was added and the command ran."""
    ordeal.case = "logs_beside_a_command"
    (ordeal.folder / "command").write_text(command)
    ordeal.stop_at("start")
    shutil.copy2(ordeal.home / "log", ordeal.folder / "backup")
    ordeal.open("start")
    ordeal.stop_at("middle")
    ordeal.open("middle")
    ordeal.replay()


def give_answer(ordeal, answer):
    result = ordeal.finish()
    assert result.status == 1 and "log is gone, or older" in result.stderr, result
    Path(re.search(rf"create (\S+\.{answer})", result.stderr)[1]).touch()


@pytest.mark.parametrize(
    "command, mishap", [("true", "restored"), ("true >>log", "restored"), ("true", "removed")]
)
def test_a_command_hides_no_restored_log(ordeal, command, mishap):
    log_beside_a_command(ordeal, command)
    (ordeal.home / "log").unlink()
    if mishap == "restored":
        shutil.copy2(ordeal.folder / "backup", ordeal.home / "log")
    give_answer(ordeal, "no")
    assert ordeal.answer() == "abcd"


@pytest.mark.parametrize(
    "command, log",
    [
        ("cp -p ../backup log", "ad"),
        ("truncate -s 1 log", "ad"),
        ("rm log", "d"),
        ("env -i /bin/rm log", "d"),
        ("env -i /bin/cp -p ../backup log", "ad"),
    ],
)
def test_what_a_command_has_done_to_a_log_stands(ordeal, command, log):
    log_beside_a_command(ordeal, command)
    if command.startswith("env -i /bin/cp"):
        give_answer(ordeal, "yes")
    assert ordeal.answer() == log


def test_what_another_ranks_command_has_removed_stays_away(ordeal):
    ordeal.case = "logs_beside_anothers_command"
    (ordeal.folder / "command").write_text("mv log old")
    ordeal.open("start")
    ordeal.stop_at("middle")
    ordeal.open("middle")
    ordeal.replay()
    assert ordeal.answer() == "d"


def test_a_log_that_the_user_has_shortened_stays_so(ordeal):
    ordeal.case = "logs_between_gates"
    ordeal.open("middle")
    ordeal.stop()
    (ordeal.home / "log").write_text("x")
    assert ordeal.answer() == "xd"


def test_an_older_version_of_a_large_file_is_named(ordeal):
    ordeal.case = "reads_its_large_restart"
    ordeal.stop()
    restart = ordeal.home / "restart"
    shutil.copy2(restart, ordeal.folder / "right")
    restart.write_text("o" * (2 << 20))
    os.utime(restart, (0, restart.stat().st_mtime - 3600))
    result = ordeal.finish()
    assert result.status == 1 and "goes on with restart" in result.stderr
    shutil.copy2(ordeal.folder / "right", restart)
    assert ordeal.answer() == "n"


def group_of(pid):
    with contextlib.suppress(ProcessLookupError):
        return os.getpgid(pid)


def product_of(ordeal):
    path = ordeal.home / "product"
    return path.read_text() if path.exists() else ""


@pytest.mark.parametrize("ending", ["the watch for hangs", "the end of its machine"])
def test_a_command_outlives_its_worker(ordeal, ending):
    ordeal.case = "runs_a_slow_command"
    if "hangs" in ending:
        ordeal.options = f"--shape 3 --local 3 --hung-after 1 {CALM}"
    job = ordeal.reach("start")
    status = job.wait_for(lambda status: status["machines"])
    ordeal.open("start")
    wait_until(lambda: product_of(ordeal), "the command")
    if "hangs" in ending:
        workers, group = job.processes(b"POLDER_CHANNEL="), status["machines"][0]["pid"]
        signal_processes([each for each in workers if group_of(each) == group], signal.SIGSTOP)
        job.wait_for(lambda status: status["pods"] and status["pods"][0]["rollbacks"], "a rollback")
    else:
        job.launcher.kill()
        job.signal_machine(status["machines"][0])
        wait_until(lambda: has_exited(status["machines"][0]["pid"]), "the agent's end")
        job = ordeal.start()
    assert ordeal.answer(job) == "3 begunended"


def test_a_command_that_is_cut_short_is_named(ordeal):
    ordeal.case = "runs_a_slow_command"
    ordeal.open("start")
    job = ordeal.start()
    wait_until(lambda: product_of(ordeal), "the command")
    job.kill()
    assert "may have been cut short" in ordeal.finish().stderr
    assert product_of(ordeal) == "begun"


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_a_command_in_the_background(ordeal, is_cut_short):
    ordeal.case = "leaves_a_command_running"
    job = ordeal.start()
    ordeal.stop_at("fault", job)
    if is_cut_short:
        job.kill()
        Path(re.findall(r"left running .* remove (\S+),", ordeal.finish().stderr)[0]).unlink()
    assert ordeal.answer() == ""
    wait_until(lambda: is_cut_short or product_of(ordeal) == "begunended", "the whole product")


@pytest.mark.parametrize("script", ['exec "$@" < ../deck', 'exec "$@" < <(cat ../deck)'])
def test_a_finished_job_runs_again_with_other_settings(ordeal, script):
    ordeal.case, ordeal.script = "echoes_settings", script
    for deck, settings, answer in (
        ("1", "a", "1a"),
        ("1", "a", ""),
        ("2", "a", "2a"),
        ("2", "b", "2b"),
    ):
        (ordeal.folder / "deck").write_text(deck)
        (ordeal.home / "input").write_text(settings)
        assert ordeal.answer() == answer


def test_a_finished_job_that_replaced_what_it_read_stays_finished(ordeal):
    ordeal.case = "replaces_restart"
    assert ordeal.answer() == "new"
    assert "already finished" in ordeal.finish().stderr


def test_notes_are_private(ordeal):
    ordeal.case, ordeal.script = "hands_over", 'umask 022; exec "$@"'
    ordeal.stop_at("start")
    ordeal.replay()
    ordeal.options += " --accept-changed-inputs"
    ordeal.stop()
    assert [path.stat().st_mode & 0o777 for path in ordeal.home.glob(".polder-undo-*")] == [
        0o700
    ] * 2


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder to another user")
def test_another_users_notes_are_passed_over(ordeal):
    ordeal.case = "hands_over"
    ordeal.stop_at("start")
    theirs = ordeal.folder / next(ordeal.home.glob(".polder-undo-*")).name
    theirs.mkdir()
    (theirs / "identity").write_text("12345678")
    os.chown(theirs, 1, 1)
    ordeal.open("start")
    assert ordeal.answer() == "second"
    assert os.listdir(theirs) == ["identity"]
