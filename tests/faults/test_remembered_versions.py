"""Versions that were read or accepted after the last job save last through a power cut."""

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
