"""Where one pod's replay cannot be shown to be exact, all pods go back to the job save."""

import os
import shutil
import signal

import pytest

from cli.test_cluster_form import reserve_ports  # noqa: F401
from faults.injuries import members, signal_all, wait_until_protected
from faults.test_shared_files import folder  # noqa: F401
from local_cluster import program, run, wait_until
from scripted import PYTHON_ENV, script

# The first argument is a folder that all hosts share, with a file `table` of one byte.
TAKES_TURNS = """
    import os, socket, sys, time
    table = np.memmap(sys.argv[1] + "/table", mode="r+")
    for step in job.supersteps(3):
        if (step.number, job.rank) in [(0, 3), (1, 0)]:
            table[0] = 48 + step.number
        if job.rank == 0:
            job.print(step.number)
        if step.number == 2:
            os.write(2, f"rank {job.rank} waits on {socket.gethostname()}\\n".encode())
            while not os.path.exists(sys.argv[1] + "/go"):
                time.sleep(0.01)
"""
NO_SAVES = "--save-every job=1000 --save-every pod=1000"
KINDS = "stream", "cells", "log", "latest"
WENT_BACK = "all pods go back to the job save"


def test_machines_that_were_started_by_hand_go_back_by_themselves(
    start_job, reserve_ports, tmp_path, monkeypatch  # noqa: F811
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "table").write_text(".")
    run(program("polder"), "keygen", "key")
    ports = [reserve_ports() for _ in range(7)]
    join = ",".join(f"localhost:{port}" for port in ports[:3])
    options = f"--shape 2x3 --machines 6 --join {join} --key key --dead-after 20 {NO_SAVES}"
    command = *script(tmp_path, TAKES_TURNS), tmp_path
    machines = [
        start_job(f"{options} --port {port} --domain d{port}", *command, env=PYTHON_ENV)
        for port in ports
    ]

    def await_arrivals(count):
        said = lambda: "".join(machine.stderr for machine in machines)  # noqa: E731
        wait_until(lambda: said().count("rank 0 waits") >= count, "the last superstep")
        wait_until(lambda: said().count("waits on") >= 6 * count, "all ranks")

    await_arrivals(1)
    [victim] = [machine for machine in machines if "rank 3 waits" in machine.stderr]
    victim.wait_for(lambda now: all(pod["protected"] for pod in now["pods"]))
    victim.kill()
    await_arrivals(2)
    (tmp_path / "go").touch()
    results = [machine.finish() for machine in machines if machine is not victim]
    assert [result.status for result in results] == [0] * 6
    assert all(WENT_BACK in result.stderr for result in results)
    assert sorted("".join(machine.stdout for machine in machines).split()) == ["0", "1", "2"]
    assert (tmp_path / "table").read_text() == "1"


def test_it_goes_back_to_the_job_save_and_uses_up_no_attempt(folder):  # noqa: F811
    (folder.path / "out/table").write_text("..")
    body = """
        table = np.memmap("table", mode="r+")
        for step in job.supersteps(7):
            if (step.number, job.rank) in [(1, 3), (4, 3), (5, 0)]:
                table[step.number // 4] = 48 + step.number
            if job.rank == 0:
                job.print(step.number)
            if step.number == 6:
                gate("go")
    """
    job = folder.start(body, save_every=4, more="--resume-attempts 1")
    for arrivals in 6, 12:
        folder.await_gate("go", ranks=arrivals)
        job.wait_for(lambda now: now["state"] == "running" and now["saved"] == 4)
        folder.crash(awaits_rollback=False)
    folder.await_gate("go", ranks=18)
    for machine in job.wait_for(lambda now: len(now["machines"]) >= 6)["machines"]:
        job.signal_machine(machine)
    folder.open("go")
    assert folder.finish() == {"table": "15"}
    assert job.stdout.split() == list("0123456")
    assert len(folder.causes_of_going_back()) == 2 and job.stderr.count("Resuming") == 1
    assert [one["superstep"] for one in job.events() if one["kind"] == "plan"] == [0, 4, 4, 4]


def test_a_program_that_always_crashes_fails_and_does_not_go_back_for_ever(folder):  # noqa: F811
    (folder.path / "out/table").write_text(".")
    body = """
        table = np.memmap("table", mode="r+")
        for step in job.supersteps(3):
            if (step.number, job.rank) == (1, 3):
                os._exit(3)
    """
    result = folder.start(body).finish()
    assert result.status == 1 and "exited with status 3" in result.stderr.splitlines()[-1]
    assert len(folder.causes_of_going_back()) == 4


def test_a_replay_does_not_trust_notes_that_could_not_be_written(folder):  # noqa: F811
    body = """
        for step in job.supersteps(4):
            if (step.number, job.rank) in [(0, 3), (2, 0)]:
                write("table", "a guess")  # or it would not be written again
                write("table", str(step.number))
            if step.number in (1, 3):
                gate(f"go{step.number}")
    """
    job = folder.start(body)
    folder.await_gate("go1")
    [notes] = job.directory.glob(".polder-changes-*")
    away = notes.rename(notes.with_name("away"))
    notes.touch()  # so that nothing can be made in it
    folder.open("go1")
    folder.await_gate("go3")
    job.wait_for(lambda now: any("cannot write" in hint for hint in now["hints"]))
    os.remove(notes)
    shutil.move(away, notes)
    folder.crash(awaits_rollback=False)
    wait_until(lambda: job.stderr.count("at the gate go3: rank 3") > 1, "the second arrival")
    folder.open("go3")
    assert folder.finish() == {"table": "2"}
    [cause] = folder.causes_of_going_back()
    assert "could not be written" in cause


def test_a_replay_does_not_trust_notes_that_rest_on_a_lost_value(folder):  # noqa: F811
    (folder.path / "out/table").touch()
    body = """
        for step in job.supersteps(2):
            if (step.number, job.rank) == (0, 0):
                write("table", "-", "r+")
            if (step.number, job.rank) == (1, 3):
                gate("look")
                _value = job.observe(lambda: np.full(32 << 20, os.path.exists("../crashed")))[0]
                if _value:
                    gate("write")
                write("table", str(int(_value)), "r+", at=1)
                gate("go")
    """
    job = folder.start(body)
    folder.await_gate("look", ranks=1)
    observer, *mates = members(wait_until_protected(job), 1)
    signal_all(mates, signal.SIGSTOP)  # and no socket holds so large a value
    folder.open("look")
    folder.await_gate("go", ranks=1)
    folder.open("crashed")
    job.signal_machine(observer)
    signal_all(mates, signal.SIGCONT)
    folder.await_gate("write", ranks=1)
    folder.crash(awaits_rollback=False)
    folder.await_gate("write", ranks=2)
    folder.open("write")
    folder.open("go")
    assert folder.finish() == {"table": "-1", ".polder-displaced-table": "-0"}
    assert "an observed value that a crash has lost" in folder.causes_of_going_back()[0]


@pytest.mark.parametrize("observer", [3, 0], ids=["its own value", "another pod's"])
@pytest.mark.parametrize(
    "change", ['write("table", _text, "r+", at=1)', 'write("table", _text, "a")'], ids=["r+", "a"]
)
def test_a_resumed_run_does_not_trust_notes_that_rest_on_a_lost_value(
    folder, observer, change  # noqa: F811
):
    (folder.path / "out/table").touch()
    body = f"""
        seen = job.state("seen", np.int64)
        for step in job.supersteps(6):
            if (step.number, job.rank) in [(0, 3), (1, 0)]:  # or it would be rank 3's own
                write("table", "-", "r+")
            if step.number == 3:
                _seen = job.rank == {observer} and job.observe(lambda: os.path.exists("../resumed"))
                step.sum(seen, int(_seen))
            if step.number == 4:
                _text = str(int(step.get(seen)))
                if _text == "1":
                    gate("write")
                if job.rank == 3:
                    {change}
                    write("own", _text, "a")
            if step.number == 5:
                gate("go")
    """
    job = folder.start(body, save_every=3)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 3)
    job.kill()
    folder.open("resumed")
    job = folder.start(body, save_every=3)
    folder.await_gate("write")
    folder.crash(rank=3, awaits_rollback=False)
    folder.await_gate("write", ranks=9)
    folder.open("write")
    folder.open("go")
    files = folder.finish()
    assert (files["table"], files["own"]) == ("-1", "1")


def test_files_of_its_own_and_a_zarr_store_never_take_other_pods_back(folder):  # noqa: F811
    body = """
        import ctypes
        _c = ctypes.CDLL(None)
        _c.fopen.restype = ctypes.c_void_p
        _stream = ctypes.c_void_p(_c.fopen(b"stream-%d" % job.rank, b"w"))
        _cells = np.memmap(f"cells-{job.rank}", mode="w+", shape=8)
        levels = job.array("levels", (6,), np.float64)
        _frames = polder.zarr.Output(job, levels, "../levels.zarr", ["time", "x"])
        for step in job.supersteps(8):
            _now = job.observe(lambda: time.time())
            _c.fputs(b"%d" % step.number, _stream)
            _cells[step.number] = 48 + step.number
            write(f"log-{job.rank}", str(step.number), "a")
            write(f"latest-{job.rank}", str(step.number))
            _frames.write()
            if step.number in (2, 6):
                gate(f"go{step.number}")
        _c.fclose(_stream)
    """
    job = folder.start(body, save_every=4)
    for gate in "go2", "go6":
        folder.await_gate(gate)
        folder.crash()
        folder.await_gate(gate, ranks=9)
        folder.open(gate)
    assert job.finish().status == 0, job.stderr
    assert not folder.causes_of_going_back() and job.status()["pods"][0]["rollbacks"] == 0
    for rank in range(6):
        texts = [(folder.path / f"out/{name}-{rank}").read_text() for name in KINDS]
        assert texts == ["01234567"] * 3 + ["7"]
