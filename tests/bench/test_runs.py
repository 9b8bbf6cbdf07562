"""polder-bench and its contenders, as real processes."""

import asyncio
import json
import os
import signal
import subprocess
import sys
import time
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from harness.injector import Injector
from harness.mpi_team import MpiTeam
from harness.polder_team import PolderTeam
from harness.runs import parse_run
from harness.schedule import Fault
from harness.team import Machine, Site, group_lives
from local_cluster import BUILD, PATIENCE_SECONDS, ROOT, program, run

BENCH = ROOT / "bench" / "polder-bench"
PROGRAMS = f"--programs={BUILD / 'bin'}"


def needs(library):
    built = (BUILD / "bin" / f"mpi-flood.{library}").exists()
    return pytest.mark.skipif(not built, reason=f"{library} is not installed")


def play_here(tmp_path, *runs):
    folders = f"--data={tmp_path}", f"--out={tmp_path / 'out'}"
    done = run(BENCH, "local", PROGRAMS, "--roofline=0.05", *folders, *runs)
    assert done.status == 0, done.stdout + done.stderr
    return json.loads((tmp_path / "out" / "results.json").read_text())


@pytest.mark.parametrize("mpi", [pytest.param(n, marks=needs(n)) for n in ("openmpi", "mpich")])
def test_the_mpi_floods_have_polders_digest(tmp_path, mpi):
    job = f"tiny,basin,none,cells=150,steps=90,mpi={mpi}"
    peers = [f"flat,{job}", *(f"nested,{job},exchange={steps}" for steps in (1, 37, 500))]
    results = play_here(tmp_path, f"unprotected,{job}", *peers)
    assert [result["verdict"] for result in results] == ["right"] * 5
    assert all(result["kernel_rate"] > 0 for result in results)


@needs("openmpi")
@pytest.mark.parametrize("kernel", ["stencil", "transpose", "updates", "sparse"])
def test_a_small_kernel_has_one_digest_on_both_sides(tmp_path, kernel):
    job = f"tiny,{kernel},none,shape=3,machines=3,spares=0,cells=90,steps=10"
    results = play_here(tmp_path, f"polder,{job}", f"mpi,{job}")
    assert [result["verdict"] for result in results] == ["right"] * 2
    assert all(result["timings"][0].startswith(kernel) for result in results)


def heat_digest(side, steps):
    z, y, x = np.indices((side,) * 3)
    heat = (1 + (z // 16 + y // 24 + x // 40) % 5).astype(np.float32)
    for _ in range(steps):
        cells, inner = np.pad(heat, 1), np.s_[1:-1]
        pairs = [np.roll(cells, 1, axis) + np.roll(cells, -1, axis) for axis in (2, 1, 0)]
        heat = heat / 4 + (pairs[0] + pairs[1] + pairs[2])[inner, inner, inner] / 8
    weights = 2 * np.arange(side**3, dtype=np.uint64) + 1
    return f"{(heat.view(np.uint32).ravel() * weights).sum():016x}"


@needs("mpich")
def test_mpi_heat_has_the_bits_of_an_undivided_run(tmp_path):
    job = "nested,tiny,heat3d,none,cells=45,steps=37,mpi=mpich"
    settings = ["exchange=1", "exchange=20", "--no-overlap", "--tile=3x5x7"]
    results = play_here(tmp_path, *(f"{job},{setting}" for setting in settings))
    assert [result["digest"] for result in results] == [heat_digest(45, 37)] * 4


@needs("openmpi")
@pytest.mark.parametrize(
    "job, peers",
    [
        ("hot,none,steps=25", ["one-sided", "all-to-all"]),
        ("operations,none,steps=2", ["one-sided"]),
    ],
)
def test_mpi_ends_with_polders_array(tmp_path, job, peers):
    runs = [f"{name},tiny,{job}" for name in ["unprotected", *peers]]
    assert {result["verdict"] for result in play_here(tmp_path, *runs)} == {"right"}


@needs("mpich")
@pytest.mark.parametrize("band", [40, 7])
def test_mpi_relaxes_to_polders_array(tmp_path, band):
    job = f"tiny,relax,none,cells=40,steps=25,exchange=10,mpi=mpich,--band={band}"
    results = play_here(tmp_path, f"polder,{job}", f"nested,{job}")
    assert {result["verdict"] for result in results} == {"right"}


@needs("openmpi")
def test_mpi_goes_on_from_a_partners_checkpoint(tmp_path):
    job = "tiny,wet,none,steps=20000,exchange=10"
    (calm,) = play_here(tmp_path, f"nested,{job}")

    async def crash_once():
        site = Site(BUILD / "bin", tmp_path, tmp_path)
        team = MpiTeam(parse_run(f"nested,{job},gap=1"), site, time.time(), asyncio.Event())
        try:
            await team.start()
            while not any(mark.step > 1000 for mark in team.record.marks):
                await asyncio.sleep(0.01)
            await Injector(team).strike(Fault(0, "crash", seat=0))
            await team.ended.wait()
        finally:
            await team.stop()
        return team.record

    record = asyncio.run(asyncio.wait_for(crash_once(), PATIENCE_SECONDS))
    assert record.digest == calm["digest"]
    assert min(mark.step for mark in record.marks if mark.rollbacks == 1) > 0


def test_a_run_that_stalls_is_ended(tmp_path):
    async def stall():
        site = Site(BUILD / "bin", tmp_path, tmp_path)
        team = PolderTeam(parse_run("polder,tiny,wet,none,stall=1"), site, 0, asyncio.Event())
        team.machine_in = lambda _: Machine(1, tmp_path, pod=0)
        await team.end_if_stalled()
        return team.record.errors, team.ended.is_set()

    assert asyncio.run(stall()) == (["no progress for 1 s"], True)


def test_a_crashed_machine_is_replaced_only_once_its_processes_have_ended(tmp_path, monkeypatch):
    monkeypatch.setattr("harness.injector.SILENCE_S", 0)
    # Giving back this much memory takes a while, and its ports are closed after that.
    hoard = "kept = b'x' * 2**28; print(flush=True); input()"
    command, pipe = [sys.executable, "-c", hoard], subprocess.PIPE
    ended = []
    with subprocess.Popen(command, start_new_session=True, stdin=pipe, stdout=pipe) as victim:
        assert victim.stdout and victim.stdout.readline()
        assert group_lives(victim.pid)
        team = Mock(crashed=set())
        team.machine_in.return_value = Machine(victim.pid, tmp_path, pod=0)
        team.replace = AsyncMock(side_effect=lambda _: ended.append(victim.poll()))
        asyncio.run(Injector(team).strike(Fault(0, "crash", seat=0)))
    assert ended == [-signal.SIGKILL]


def play_on_seven_machines(tmp_path, data_of, *runs):
    key = tmp_path / "key"
    assert run(program("polder"), "keygen", key).status == 0
    # Addresses of this test's own, so that the fixed ports are free.
    hosts = "127.{}.{}.[1-7]".format(*divmod(256 + os.getpid() % 60000, 256))
    machines = [
        subprocess.Popen(
            [str(BENCH), "machine", str(PROGRAMS), f"--index={index}"]
            + [f"--hosts={hosts}", f"--key={key}"]
            + [f"--data={data_of(index)}", f"--out={tmp_path}/out/{index}", *runs]
        )
        for index in range(7)
    ]
    try:
        assert [machine.wait(PATIENCE_SECONDS) for machine in machines] == [0] * 7
    finally:
        for machine in machines:
            machine.terminate()


def test_machines_make_their_own_coast_and_one_gets_its_results(tmp_path):
    job = "polder,tiny,coast,none,cells=600,duration=6"
    play_on_seven_machines(tmp_path, lambda index: tmp_path / f"data{index}", job)
    (apart,) = json.loads((tmp_path / "out/6/results.json").read_text())
    (alone,) = play_here(tmp_path, f"{job},shape=1,machines=1,spares=0")
    assert apart["digest"] == alone["digest"] and apart["timings"] == alone["timings"] != []


def test_several_agents_share_a_machine(tmp_path):
    packed = "polder,tiny,paced,none,steps=500,shape=3x3,machines=9,spares=0,agents=2"
    play_on_seven_machines(tmp_path, lambda _: tmp_path / "data", packed)
    report = (tmp_path / "out" / "6" / "report.txt").read_text()
    assert "launched: 9 from" in report and "plan: 1 from" in report
    assert "% of a machine's time" in report


def test_machines_play_their_parts_of_a_run_with_a_crash(tmp_path):
    job = "tiny,paced,none,steps=2200"
    runs = f"unprotected,{job}", f"polder,{job},gap=30,seed=7"
    play_on_seven_machines(tmp_path, lambda _: tmp_path / "data", *runs)
    merged = run(BENCH, "merge", tmp_path / "out", "--json", tmp_path / "results.json")
    assert merged.status == 0, merged.stdout
    _, struck = json.loads((tmp_path / "results.json").read_text())
    assert struck["verdict"] == "right"
    cost = struck["crashes"][0]
    assert 0 < cost["until_stepping_s"] <= cost["lost_s"]
    assert merged.stdout == (tmp_path / "out" / "6" / "report.txt").read_text()
    assert not any((tmp_path / "data").iterdir())
