"""Versions that were read or accepted after the last job save last through a power cut."""

import shutil
import signal

import pytest

from faults.injuries import signal_all
from faults.versioned import EPOCHS, RANKS, Model

NO_SAVES = "--save-every job=100000"

# It prints its rate in each superstep, and reads its file from the one that is given.
PRINTING = """
def rate():
    value = int(open(sys.argv[1]).read()) if step.number >= int(open("from").read()) else 1
    if job.rank == 0:
        step.print(f"{step.number}:{value}")
    return value
"""


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


def start(model, name, reads_from=0, options=NO_SAVES):
    model.write(name, "1")
    model.write("from", str(reads_from))
    model.start(PRINTING, name, options=options)


def stop(model):
    model.stop()
    return model.job.status()["saved"]


def wait_for_line(model, line):
    model.job.wait_for(lambda _: line in model.job.stdout.split())


def expect_lines(result, first, rate, total):
    assert result.status == 0, result.stderr
    expected = [f"{step}:{rate}" for step in range(first, EPOCHS)]
    assert result.stdout.split() == [*expected, str(total * RANKS)]


def test_a_job_with_no_save_and_another_input_begins_anew(model):
    start(model, "rate", options="--protect off")
    wait_for_line(model, "10:1")
    model.job.kill()
    model.write("rate", "2")
    model.run("--protect off")
    expect_lines(model.finish(), 0, 2, 2 * EPOCHS)


def test_an_input_that_was_first_read_after_the_save_is_remembered(model):
    start(model, "rate", reads_from=EPOCHS)
    saved = stop(model)
    model.write("from", str(saved + 2))
    model.run(NO_SAVES)
    wait_for_line(model, f"{saved + 2}:1")
    model.job.kill()
    model.write("rate", "2")
    model.run(NO_SAVES)
    refused = model.finish()
    assert refused.status == 1 and "rate has changed" in refused.stderr
    model.write("rate", "1")
    model.run(NO_SAVES)
    assert model.finish().stdout.split()[-1] == str(EPOCHS * RANKS)


@pytest.mark.parametrize("name", ["rate.toml", "rate.csv"])
def test_an_acceptance_lasts_through_a_power_cut(model, name):
    start(model, name)
    saved = stop(model)
    model.write(name, "2")
    model.run(f"{NO_SAVES} --accept-changed-inputs")
    wait_for_line(model, f"{saved + 1}:2")
    model.job.kill()
    model.run(NO_SAVES)
    assert model.finish().stdout.split()[-1] == str((2 * EPOCHS - saved) * RANKS)


def test_an_automatic_resume_accepts_nothing_further(model):
    start(model, "rate")
    saved = stop(model)
    model.write("rate", "2")
    model.run("--save-every job=2 --accept-changed-inputs --resume-attempts 1")
    status = model.job.wait_for(lambda status: status["saved"] > saved + 2)
    model.write("rate", "3")
    signal_all(status["machines"], signal.SIGKILL)
    model.job.wait_for(lambda _: "Resuming" in model.job.stderr)
    assert model.finish().stdout.split()[-1] == str((2 * EPOCHS - saved) * RANKS)


def test_the_save_serves_with_its_own_files_after_a_failed_edit(model):
    start(model, "rate.toml")
    saved = stop(model)
    model.write("rate.toml", "a slip of the finger")
    model.run(f"{NO_SAVES} --accept-changed-inputs")
    assert model.job.finish().status == 1
    model.write("rate.toml", "1")
    model.run(NO_SAVES)
    expect_lines(model.finish(), saved, 1, EPOCHS)


@pytest.mark.parametrize("name", ["rate.toml", "rate.csv"])
def test_lines_of_an_accepted_file_are_printed_anew_once_it_is_put_back(model, name):
    start(model, name)
    saved = stop(model)
    model.write(name, "2")
    model.run(f"{NO_SAVES} --accept-changed-inputs")
    wait_for_line(model, f"{saved + 8}:2")
    model.job.kill()
    model.write(name, "1")
    model.run(NO_SAVES)
    expect_lines(model.finish(), saved, 1, EPOCHS)


def test_an_input_folder_is_not_accepted(model):
    model.write("gauges/rate", "1")
    model.start("job.input('gauges')\nrate = lambda: int(open('gauges/rate').read())")
    model.stop()
    model.write("gauges/rate", "2")
    model.run("--accept-changed-inputs")
    model.finish()
    model.expect_refusal("gauges/rate")


def test_a_missing_script_leaves_the_modules_as_they_were(model):
    model.write("physics.py", "RATE = 1")
    model.start("import physics\nrate = lambda: physics.RATE")
    model.stop()
    (model.folder / "model.py").unlink()
    model.write("physics.py", "RATE = 22")
    model.run()
    model.expect_first_version()


def test_a_record_type_with_other_fields_is_another_declaration(model):
    fields = "('rate', 'i8'), ('limit', 'i8')"
    model.start(f"job.state('cell', np.dtype([{fields}]))\nrate = lambda: 1")
    model.stop()
    source = (model.folder / "model.py").read_text()
    model.write("model.py", source.replace(fields, "('limit', 'i8'), ('rate', 'i8')"))
    model.run("--accept-changed-program")
    model.finish()
    model.expect_refusal("state 'cell'")


def flip_a_bit(log):
    content = bytearray(log.read_bytes())
    content[60] ^= 1
    log.write_bytes(content)


def make_unreadable(log):
    log.unlink()
    log.symlink_to("/proc/self/mem")


DAMAGES = {
    "bit": flip_a_bit,
    "emptied": lambda log: log.write_bytes(b""),
    "unreadable": make_unreadable,
    "torn": lambda log: log.write_bytes(log.read_bytes() + b"what a power cut has left"),
}


def resume_with_damaged_ledgers(model, damage, disks):
    """An input that only the ledgers know of has changed. Returns the save's superstep."""
    start(model, "rate", reads_from=EPOCHS)
    saved = stop(model)
    model.write("from", str(saved + 2))
    model.run(NO_SAVES)
    wait_for_line(model, f"{saved + 3}:1")
    model.job.kill()
    for log in list(model.folder.glob(f"job/{disks}/ledgers/inputs-*")):
        DAMAGES[damage](log)
    model.write("rate", "2")
    model.run(NO_SAVES)
    return saved


@pytest.mark.parametrize("damage", ["bit", "emptied", "unreadable"])
def test_lines_are_printed_anew_if_no_ledger_tells_what_they_rest_on(model, damage):
    saved = resume_with_damaged_ledgers(model, damage, "m*")
    result = model.finish()
    lines = [f"{step}:{1 + (step >= saved + 2)}" for step in range(saved, EPOCHS)]
    assert result.stdout.split() == [*lines, str((2 * EPOCHS - saved - 2) * RANKS)], result.stderr
    assert "ledgers/inputs-" in result.stderr and "lines replace" in result.stderr


def test_a_torn_end_of_a_ledger_is_no_damage(model):
    resume_with_damaged_ledgers(model, "torn", "m*")
    result = model.finish()
    assert result.status == 1 and "rate has changed" in result.stderr
    assert "ledgers/inputs-" not in result.stderr


def test_one_unreadable_ledger_hinders_no_resume(model):
    start(model, "rate")
    saved = stop(model)
    for log in list(model.folder.glob("job/m1/ledgers/inputs-*")):
        make_unreadable(log)
    model.run()
    expect_lines(model.finish(), saved, 1, EPOCHS)


def test_an_older_save_goes_on_with_an_input_that_was_accepted_since(model):
    start(model, "rate")
    saved = stop(model)
    shutil.copytree(model.folder / "job", model.folder / "backup")
    model.write("rate", "2")
    newest = saved
    for flag in "--accept-changed-inputs", "":
        model.run(f"--save-every job=2 {flag}")
        model.job.wait_for(lambda status: status["saved"] > newest + 4)
        newest = stop(model)
    for save in model.folder.glob("job/m*/saves/job-*"):
        save.unlink()
    for saves in model.folder.glob("backup/m*/saves"):
        disk = model.folder / "job" / saves.parent.name
        shutil.copytree(saves, disk / "saves", dirs_exist_ok=True)
    model.run("--accept-older-save")
    expect_lines(model.finish(), saved, 2, 2 * EPOCHS - saved)
