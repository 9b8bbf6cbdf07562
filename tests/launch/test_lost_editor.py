"""Rank 0's host is lost with its disk, in each phase of writing a forecast's files.

The hosts share no folder. `--root-crashes N` runs more seeds.
"""

import os
import random

import numpy as np
import pytest

from flood_scenarios import NODATA, NORTH, WEST, write_raster
from lab import HEAD, Ssh
from launch.remote_processes import signal_relay
from local_cluster import ROOT, SANITIZER, program, run, wait_until

pytestmark = pytest.mark.skipif(bool(SANITIZER), reason="preloads a library of its own")

DRAFT, CLAIMED = ".polder-partial-" + "?" * 16, ".polder-partial-" + "?" * 16 + "-*"
# What rank 0 syncs, and how many of those may pass first.
PHASES = {
    "tables": (f"*/out/{DRAFT}/balance.csv", 0),
    "early results": (f"*/so_far/{DRAFT}/*", 12),
    "early publishing": (f"*/so_far/{CLAIMED}", 3),
    "frames": (f"*/out/{DRAFT}/frames.zarr/*", 12),
    "results and state": (f"*/out/{DRAFT}/[gs][rt][ea][at][te]*", 12),
    "publishing": (f"*/out/{CLAIMED}/*.zarr", 2),
    "published": (f"*/out/{CLAIMED}/*.zarr", 0),
}


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        seeds = range(metafunc.config.getoption("--root-crashes"))
        metafunc.parametrize("seed, phase", [(n, [*PHASES][n % len(PHASES)]) for n in seeds])


def write_scenario(folder, draw, keys=""):
    """Its grid has several blocks and chunks, and it asks for every format."""
    ground = np.random.default_rng(draw.randrange(1000)).random((draw.randrange(40, 300), 530))
    ground[0, 5:9] = NODATA
    write_raster(folder / "dem.tif", ground)
    (folder / "rain.toml").write_text(
        'terrain = "dem.tif"\nmanning = 0.04\nrain = [{rate = 100}]\nnetcdf = true\n'
        f"start = 2024-01-31T18:00:00Z\n{draw.choice(['time_step = 0.5', ''])}\n"
        f'gauge = [{{name = "a", x = {WEST + 95}, y = {NORTH - 95}}}]\n'
        + (keys or f"duration = 600\nframe_every = {draw.randrange(60, 140)}\n")
    )
    return program("polder-flood"), folder / "rain.toml", "--out"


def files_in(folder):
    """Without Polder's own notes."""
    paths = {path.relative_to(folder) for path in folder.rglob("*") if path.is_file()}
    own = (".polder-results-", ".progress")
    shown = (path for path in paths if not any(part.startswith(own) for part in path.parts))
    return {str(path): (folder / path).read_bytes() for path in shown}


@pytest.fixture
def launch(lab, start_job):
    ssh = Ssh(lab)
    (lab.work / "hosts").write_text("\n".join(lab.names))

    def start(options, *command):
        flags = [*options.split(), "--hosts", "hosts", "--collect", "out", "--ssh", ssh.command]
        return start_job(flags, *command, "out", directory=lab.work / "job", prefix=lab.on(HEAD))

    return start


def test_the_files_are_those_of_a_calm_run(lab, launch, seed, phase):
    draw = random.Random(seed)
    forecast = write_scenario(lab.shared, draw)
    digest = run(*forecast, lab.shared / "calm").digest
    trap = lab.shared / "trap.so"
    assert run("cc", "-shared", "-fPIC", ROOT / "tests/launch/sync_trap.c", "-o", trap).status == 0
    pattern, most = PHASES[phase]
    variables = [f"TRAP_FOLDER={lab.shared}", f"TRAP_PATTERN={pattern}"]
    variables += [f"TRAP_SKIP={draw.randint(0, most)}"] + ["TRAP_DAWDLES=1"] * ("early" in phase)
    trapped = ["env", *variables, "sh", "-c", f'LD_PRELOAD=$LD_PRELOAD:{trap} exec "$0" "$@"']
    options = f"--shape {draw.choice([3, 6])} --spares 1 --save-every job={draw.choice([1, 1, 2])}"
    job = launch(options, *trapped, *forecast)

    sprung = lab.shared / "sprung"
    wait_until(lambda: sprung.is_symlink() or job.launcher.poll() is not None, phase)
    assert sprung.is_symlink(), job.stderr
    root = os.readlink(sprung)
    # So a save lies within the writing.
    job.wait_for(lambda now: now["pods"][0]["protected"] and now["saved"] + 8 > now["superstep"])
    if phase == "published":
        signal_relay(lab, root, "STOP")
        (lab.shared / "release").touch()
        wait_until(lambda: not list(lab.disk(root).glob("out/.polder-partial-*")), "the results")
    lab.replace(root)

    assert job.finish().digest == digest
    assert job.status()["pods"][0]["rollbacks"] >= 1
    found, wanted = files_in(lab.work / "out"), files_in(lab.shared / "calm")
    assert {"frames.nc", "results.nc", "state.zarr/.zattrs", "final_depth.tif"} < set(wanted)
    assert not [name for name in sorted(found | wanted) if found.get(name) != wanted.get(name)]


def test_more_frames_than_machines_can_hold_are_refused_at_the_start(lab, launch):
    draw = random.Random(0)
    forecast = write_scenario(lab.shared, draw, "duration = 9000\nframe_every = 1\n")
    write_raster(lab.shared / "dem.tif", np.zeros((300, 530)))
    result = launch("--shape 3", *forecast).finish()
    assert result.status == 1 and "Put --out on a shared file system" in result.stderr
