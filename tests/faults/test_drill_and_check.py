"""The commands with which users try faults on their own programs."""

import re

import pytest

from faults.mixer import name_last_epoch
from local_cluster import program, run
from scripted import PYTHON_ENV, script


def try_mixer(tmp_path, command, epochs, *options):
    name_last_epoch(tmp_path, epochs)
    return run(program("polder"), *command.split(), "--", program("mixer"), tmp_path, *options)


@pytest.mark.parametrize("shape", ["3", "2x2", "2x2x2"])
def test_check_passes_a_sound_program(tmp_path, shape):
    result = try_mixer(tmp_path, f"check --shape {shape} --rollbacks 20", 20)
    assert result.status == 0, result
    assert int(re.findall(r"(\d+) rollbacks", result.stdout)[0]) >= 15


@pytest.mark.parametrize(
    "flaw, verdict", [("hidden-state", "has hidden state"), ("random", "is not deterministic")]
)
def test_check_names_the_flaw_and_its_place(tmp_path, flaw, verdict):
    result = try_mixer(tmp_path, "check --shape 2x2 --rollbacks 20", 20, "--flaw", flaw)
    assert result.status == 1 and verdict in result.stdout
    assert re.search(r"rank \d differs in .* superstep \d+ of mixer.cpp:\d+", result.stdout)


def test_check_passes_a_zarr_result(tmp_path):
    store = tmp_path / "heat.zarr"
    options = "--shape", "2", "--rollbacks", "2", "--result", store
    result = run(
        program("polder"), "check", *options, "--", program("example-heat"), "16", "1", store
    )
    assert result.status == 0, result


def try_script(tmp_path, command, body):
    variables = [f"{name}={value}" for name, value in PYTHON_ENV.items()]
    return run(
        "env", *variables, program("polder"), *command.split(), "--", *script(tmp_path, body)
    )


@pytest.mark.parametrize(
    "value, verdict",
    [("time.time_ns()", "is not deterministic"), ("next(_calls)", "has hidden state")],
)
@pytest.mark.parametrize("kind", ["array", "state"])
def test_check_tells_chance_from_hidden_state(tmp_path, kind, value, verdict):
    body = f"""
        import itertools, time
        _calls = itertools.count()
        array, state = job.array("kept", 2, np.int64), job.state("held", np.int64)
        sound = job.array("sound", 2, np.int64)
        for step in job.supersteps(10):
            step.update(sound)[...] = step.number
            if "{kind}" == "array":
                step.update(array)[...] = {value}
            else:
                step.set(state, {value})
    """
    result = try_script(tmp_path, "check --shape 2 --rollbacks 2", body)
    assert result.status == 1 and verdict in result.stdout, result
    assert ("its array 'kept'" if kind == "array" else "its state 'held'") in result.stdout


@pytest.mark.parametrize("loops", [(10, 10, 0), (1, 3, 200)])
def test_check_restores_into_every_loop(tmp_path, loops):
    body = """
        total = job.state("total", np.int64)
        for epoch in job.supersteps(%d):
            _gathered = 0
            for step in epoch.pod.supersteps(%d):
                _gathered += 1
            epoch.set(total, epoch.get(total) + _gathered)
        for step in job.supersteps(%d):
            pass
        job.print(job.get(total))
    """
    result = try_script(tmp_path, "check --shape 1x1 --rollbacks 1", body % loops)
    assert result.status == 1 and "has hidden state" in result.stdout, result


@pytest.mark.parametrize("kind, status", [("returns", 0), ("returns-after-wait", 0), ("local", 1)])
def test_check_tells_what_a_return_carries_from_a_lost_variable(tmp_path, kind, status):
    (tmp_path / "go").touch()
    command = program("forgetful"), kind, tmp_path, 8
    result = run(program("polder"), "check", "--shape", 2, "--", *command)
    assert result.status == status and ("has hidden state" in result.stdout) == status, result


@pytest.mark.parametrize("command", ["check", "drill"])
def test_a_result_that_was_never_written_is_refused(tmp_path, command):
    result = try_mixer(tmp_path, f"{command} --shape 3 --result {tmp_path / 'slip'}", 3)
    assert result.status == 2 and "wrote no file at --result" in result.stderr


def test_a_drill_excuses_no_repeat_while_the_printer_lives(tmp_path):
    # In the second run it prints its first line again.
    body = f"""
        import os, time
        again = job.observe(lambda: os.path.exists("{tmp_path / 'ran'}"))
        for step in job.supersteps(60):
            time.sleep(0.05)
            if job.rank == 0 and (step.number == 0 or (again and step.number == 1)):
                step.print("line")
        open("{tmp_path / 'ran'}", "w").close()
    """
    drill = "drill --shape 3 --faults delay --every 0.2 --dead-after 10"
    result = try_script(tmp_path, drill, body)
    assert result.status == 1 and "line 2 of the output" in result.stdout, result


def test_check_gives_every_run_what_the_first_observed():
    check = [program("polder"), "check", "--shape", "2x2", "--rollbacks", 5, "--"]
    result = run(*check, program("polder-random-program"), 3, "--observe", "--supersteps", 6)
    assert result.status == 0, result


@pytest.mark.parametrize("value, status", [("random.random()", 1), ("7", 0)])
def test_check_compares_results_behind_a_link(tmp_path, value, status):
    body = f"""
        import pathlib, random
        for step in job.supersteps(5):
            pass
        if job.rank == 0:
            out, large = pathlib.Path("{tmp_path}/out"), pathlib.Path("{tmp_path}/large")
            out.mkdir(exist_ok=True)
            large.mkdir(exist_ok=True)
            (out / "plain").touch()
            if not (out / "frames").exists():
                (out / "frames").symlink_to(large)
            (large / "number").write_text(str({value}))
    """
    options = f"check --shape 1x1 --rollbacks 1 --result {tmp_path}/out"
    assert try_script(tmp_path, options, body).status == status


@pytest.mark.parametrize(
    "value, verdict",
    [("7", "is the same"), ("random.random()", "not deterministic"), ("next(_calls)", "hidden")],
)
def test_check_compares_what_is_appended_behind_a_link(tmp_path, value, verdict):
    (tmp_path / "large").mkdir()
    (tmp_path / "large/log").write_text("the user's\n")
    body = f"""
        import itertools, pathlib, random
        _calls, out = itertools.count(), pathlib.Path("{tmp_path}/out")
        value = 7
        for step in job.supersteps(20):
            value = {value}
        out.mkdir(exist_ok=True)
        (out / "logs").symlink_to("../large")
        with open(out / "logs/log", "a") as log:
            print(value, file=log)
    """
    result = try_script(tmp_path, f"check --shape 1 --rollbacks 2 --result {tmp_path}/out", body)
    assert verdict in result.stdout, result
    assert (tmp_path / "large/log").read_text().startswith("the user's\n")


def test_check_compares_result_files(tmp_path):
    out = tmp_path / "out"
    check = [program("polder"), "check", "--shape", "2x2", "--rollbacks", 10, "--result", out, "--"]
    flood = [program("polder-flood"), "--synthetic", "basin", "--cells", 64, "--steps", 100]
    result = run(*check, *flood, "--exchange-every", 10, "--out", out)
    assert result.status == 0, result

    name_last_epoch(tmp_path, 3)
    # It is not heard, so it is repeated.
    appender = f'env -u POLDER_CHANNEL LD_PRELOAD= sh -c "echo started >> {out}"; exec "$0" "$1"'
    in_one_pod = [4 if word == "2x2" else word for word in check]
    result = run(*in_one_pod, "sh", "-c", appender, program("mixer"), tmp_path)
    assert result.status == 1 and f"{out} has other bytes" in result.stdout

    out.write_text("precious")
    assert run(*check, *flood).status == 2 and out.read_text() == "precious"


def test_a_drill_tries_every_kind_of_fault(tmp_path):
    drill = f"drill --shape 2x3 --seed 5 --every 0.1 --dir {tmp_path / 'drill'}"
    result = try_mixer(tmp_path, drill, 70, "--always-crawl")
    assert result.status == 0, result
    kinds = set(re.findall(r"pod \d: (\w+):", result.stderr))
    assert kinds == {"pause", "kill", "crash", "freeze", "cut", "delay", "loss"}
    assert '"rollback"' in (tmp_path / "drill" / "rough" / "events.jsonl").read_text()


@pytest.mark.parametrize(
    "kind, trace",
    [
        ("sick", " is sick"),
        ("hang", "kept the others waiting"),
        ("disk", "cannot write to its disk"),
        ("pod", "run 2"),
    ],
)
def test_a_drill_plays_sick_machines_and_a_lost_pod(tmp_path, kind, trace):
    drill = f"drill --shape 2x3 --faults {kind} --every 2 --save-every job=5"
    result = try_mixer(tmp_path, f"{drill} --dir {tmp_path / 'drill'}", 40, "--always-crawl")
    assert result.status == 0, result
    assert trace in (tmp_path / "drill" / "rough" / "events.jsonl").read_text()


def test_a_drills_cut_is_real(tmp_path):
    drill = f"drill --shape 2x3 --faults cut --seed 2 --every 1 --dir {tmp_path / 'drill'}"
    result = try_mixer(tmp_path, drill, 60, "--always-crawl")
    assert result.status == 0, result
    name = re.findall(r"(m\d+) is cut off for [12]", result.stderr)[0]
    assert f"lost {name}" in (tmp_path / "drill" / "rough" / "events.jsonl").read_text()


def test_a_drill_finds_hidden_state(tmp_path):
    drill = "drill --shape 2x3 --faults crash --every 0.3 --save-every pod=5"
    result = try_mixer(tmp_path, drill, 60, "--always-crawl", "--flaw", "hidden-state")
    assert result.status == 1 and "polder check" in result.stdout


def test_a_drill_without_a_fault_proves_nothing(tmp_path):
    result = try_mixer(tmp_path, "drill --shape 3 --every 1000", 1)
    assert result.status == 2 and "before the first fault" in result.stderr
