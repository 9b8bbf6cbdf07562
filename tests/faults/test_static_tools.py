"""A tool without the preloaded library changes files by name, and a replay runs it again."""

import random
import shutil
import subprocess
from pathlib import Path

import pytest

from faults.test_shared_files import folder  # noqa: F401

# Each starts it in another way.
STARTS = {
    "vfork": "subprocess.run([TOOL, *words], check=True)",
    "spawn": "assert os.waitpid(os.posix_spawn(TOOL, [TOOL, *words], os.environ), 0)[1] == 0",
    "shell": "assert os.system(' '.join([TOOL, *words])) == 0",
    "other preload": "subprocess.run(['env', 'LD_PRELOAD=libm.so.6', 'sh', '-c', "
    "' '.join([TOOL, *words]) if words[0] != 'a' else f'printf {words[2]} >>log'], check=True)",
    "env": "subprocess.run(['env', '-i', 'sh', '-c', ' '.join([TOOL, *words])], check=True)",
}


@pytest.fixture(scope="module")
def tool(tmp_path_factory):
    path = tmp_path_factory.mktemp("tool") / "in_place"
    source = Path(__file__).with_name("in_place.c")
    subprocess.run(["cc", "-static", source, "-o", path], check=True)
    return path


def with_tool(tool, body, start="vfork"):
    return f"""
        TOOL = "{tool}"
        def tool(*words):
            {STARTS[start]}{body}"""


def crash_at_the_gate(folder, saved=0):  # noqa: F811
    folder.await_gate("go")
    folder.job.wait_for(lambda now: (now["saved"] or 0) >= saved)
    folder.crash(rank=3, awaits_rollback=False)
    folder.await_gate("go", ranks=9)
    folder.open("go")
    return folder.finish()


@pytest.mark.parametrize("start", STARTS)
def test_a_replay_repeats_no_edit(folder, tool, start):  # noqa: F811
    body = """
        if job.rank == 3:
            tool("w", "count", "000")
        for step in job.supersteps(7):
            if job.rank == 3:
                tool("count", "count")
                tool("a", "log", str(step.number))
            if step.number == 6:
                gate("go")
    """
    folder.start(with_tool(tool, body, start), save_every=4)
    assert crash_at_the_gate(folder, saved=4) == {"count": "007", "log": "0123456"}
    assert not folder.causes_of_going_back()


@pytest.mark.parametrize("counter", ["tool", "own"])
@pytest.mark.parametrize("fault", ["crash", "outage"])
def test_nor_one_of_a_file_that_no_save_holds(folder, tool, counter, fault):  # noqa: F811
    (folder.path / "out/count").write_text("100")
    body = f"""
        def own(_, name):
            with open(name, "r+") as file:
                number = int(file.read())
                file.seek(0)
                file.write(str(number + 1))
        for step in job.supersteps(7):
            if job.rank == 3 and step.number > 4:
                {counter}("count", "count")
            if step.number == 6:
                gate("go")
    """
    job = folder.start(with_tool(tool, body), save_every=4)
    if fault == "outage":
        folder.await_gate("go")
        job.wait_for(lambda now: now["saved"] == 4)
        job.kill()
        folder.start(with_tool(tool, body), save_every=4)
    assert crash_at_the_gate(folder, saved=4) == {"count": "102"}


@pytest.mark.parametrize("first, later", [("tool", "tool"), ("tool", "own"), ("own", "tool")])
def test_a_replay_undoes_no_later_edit(folder, tool, first, later):  # noqa: F811
    (folder.path / "out/table").write_text(".")
    body = f"""
        def own(mode, name, text):
            write(name, text, mode)
        for step in job.supersteps(3):
            if (step.number, job.rank) == (0, 3):
                {first}("r+", "table", "0")
            if (step.number, job.rank) == (1, 0):
                {later}("r+", "table", "1")
            if step.number == 2:
                gate("go")
    """
    folder.start(with_tool(tool, body))
    assert crash_at_the_gate(folder) == {"table": "1"}


def test_a_script_with_a_static_interpreter_is_heard(folder, tool):  # noqa: F811
    script = folder.path / "out/script"
    script.write_text(f"#!{tool} a\n")  # so it appends its argument to itself
    script.chmod(0o755)
    body = """
        for step in job.supersteps(3):
            if (step.number, job.rank) == (1, 3):
                subprocess.run(["./script", "once"], check=True)
            if step.number == 2:
                gate("go")
    """
    folder.start(body)
    assert crash_at_the_gate(folder)["script"].count("once") == 1


def test_a_tool_that_cannot_be_trapped_does_not_run_twice(folder, tool, tmp_path):  # noqa: F811
    privileged = Path(shutil.copy(tool, tmp_path / "privileged"))
    privileged.chmod(0o4700)
    body = """
        for step in job.supersteps(3):
            if (step.number, job.rank) == (1, 3):
                tool("a", "log", "x")
            if step.number == 2:
                gate("go")
    """
    job = folder.start(with_tool(privileged, body))
    folder.await_gate("go")
    folder.crash(rank=3, awaits_rollback=False)
    assert job.finish().status == 1 and "--unprotected 'privileged'" in job.stderr
    assert (folder.path / "out/log").read_text() == "x"
    (folder.path / "out/log").unlink()
    folder.open("go")
    folder.start(with_tool(privileged, body), more="--unprotected privileged")
    assert folder.finish() == {"log": "x"}


def test_a_tool_finds_what_its_own_replay_has_written(folder, tool):  # noqa: F811
    body = """
        for step in job.supersteps(3):
            if (step.number, job.rank) in [(0, 3), (1, 0)]:
                tool("w", "part", "x" * (step.number + 1))
                tool("rename", "part", "whole")
                assert int(subprocess.check_output([TOOL, "size", "whole"])) == step.number + 1
            if step.number == 2:
                gate("go")
    """
    folder.start(with_tool(tool, body))
    assert crash_at_the_gate(folder) == {"whole": "xx"}
    assert not folder.causes_of_going_back()


@pytest.mark.parametrize("seed", range(4))
def test_drawn_changes_leave_the_files_of_a_serial_run(folder, tool, tmp_path, seed):  # noqa: F811
    draw = random.Random(seed)
    serial = tmp_path / "serial"
    serial.mkdir()
    turns = {}
    for step in range(11):
        name, text = draw.choice("abc"), str(step) * draw.randint(1, 3)
        acts = [("w", name, text), ("a", "log", text)]
        if (serial / name).exists():
            acts += [("r+", name, text), ("remove", name)]
        turns[step, draw.choice([0, 3])] = words = draw.choice(acts)
        subprocess.run([tool, *words], cwd=serial, check=True)
    body = f"""
        for step in job.supersteps(12):
            if (step.number, job.rank) in {turns}:
                tool(*{turns}[step.number, job.rank])
            if step.number == 11:
                gate("go")
    """
    folder.start(with_tool(tool, body, draw.choice(list(STARTS))), save_every=6 + seed)
    expected = {path.name: path.read_text() for path in serial.iterdir()}
    assert crash_at_the_gate(folder, saved=6 + seed) == expected


@pytest.mark.parametrize("edit", ["TOOL + ' count count'", "'printf 001 1<>count'"])
def test_a_new_host_keeps_a_childs_edit_of_the_first_superstep(folder, tool, edit):  # noqa: F811
    body = f"""
        if job.rank == 3:
            tool("w", "count", "000")
        for step in job.supersteps(2):
            if step.number == 1:
                gate("go")
            elif job.rank == 3:
                subprocess.run({edit}, shell=True, check=True)
    """
    job = folder.start(with_tool(tool, body), save_every=1)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 1)
    job.kill()
    shutil.rmtree(*job.directory.glob(".polder-changes-*"))
    (folder.path / "out/count").unlink()
    folder.open("go")
    folder.start(with_tool(tool, body), save_every=1)
    assert folder.finish() == {"count": "001"}
