"""Each example prints what NumPy or SciPy computes, on any shape and through a crash."""

import functools
import hashlib
import re
import subprocess

import numpy as np
import pytest
import scipy.sparse
import scipy.sparse.linalg
import xarray

from local_cluster import ROOT, program, run, wait_until
from river_model import river_lines
from scripted import PROTECTED, PYTHON, PYTHON_ENV, finish_through_a_crash

EXAMPLES = ROOT / "examples"
SIZE, REPORTS = 101, 30


@pytest.fixture
def same_everywhere(start_job):
    """Gives the lines that a program prints on two shapes, one of them through a crash."""

    def lines(*command):
        plain = start_job(
            "--shape 2x1x2 --local 2 --protect off", *command, env=PYTHON_ENV
        ).finish()
        assert plain.status == 0, plain.stderr
        job = start_job(PROTECTED + " --save-every pod=23", *command, env=PYTHON_ENV)
        assert finish_through_a_crash(job).stdout == plain.stdout
        return plain.stdout.splitlines()

    return lines


@functools.cache
def heat_frames():
    plate = np.zeros((SIZE, SIZE))
    plate[SIZE // 4 : SIZE // 2, SIZE // 4 : SIZE // 2] = 100
    frames = []
    for _ in range(REPORTS):
        for _ in range(100):
            old = np.pad(plate, 1)
            plate = (plate + old[:-2, 1:-1] + old[2:, 1:-1] + old[1:-1, :-2] + old[1:-1, 2:]) / 5
        frames.append(plate)
    return np.array(frames)


def heat_lines():
    return [f"hottest {frame.max():.17g}" for frame in heat_frames()]


def heat_command(language):
    if language == "python":
        return *PYTHON, EXAMPLES / "heat.py", SIZE, REPORTS
    return program("example-heat" + {"c++": "", "c": "-c"}[language]), SIZE, REPORTS


@pytest.mark.parametrize("language", ["c++", "c", "python"])
def test_heat(same_everywhere, language):
    assert same_everywhere(*heat_command(language)) == heat_lines()


@pytest.mark.parametrize("language", ["c++", "python"])
def test_heat_frames_appear_whole_and_survive_a_crash(start_job, tmp_path, language):
    store = tmp_path / "heat.zarr"

    def frames():
        return xarray.open_zarr(store, consolidated=False, chunks=None)["heat"].values

    # Saves are rare, so that the replay writes frames again.
    options = PROTECTED + " --save-every pod=250"
    job = start_job(options, *heat_command(language), store, env=PYTHON_ENV)
    wait_until((store / "heat" / ".zarray").exists, "the first frame")
    with job.held():
        early = frames()
    finish_through_a_crash(job)
    assert len(early) < REPORTS and np.array_equal(early, heat_frames()[: len(early)])
    assert np.array_equal(frames(), heat_frames())
    assert not list(store.glob("*/.piece*"))


@functools.cache
def heat3d_line(size, steps):
    z, y, x = np.ogrid[:size, :size, :size]
    block = (1 + (z // 16 + y // 24 + x // 40) % 5).astype(np.float32)
    for _ in range(steps):
        old = np.pad(block, 1)
        along_x = old[1:-1, 1:-1, :-2] + old[1:-1, 1:-1, 2:]
        along_y = old[1:-1, :-2, 1:-1] + old[1:-1, 2:, 1:-1]
        along_z = old[:-2, 1:-1, 1:-1] + old[2:, 1:-1, 1:-1]
        block = 0.25 * block + 0.125 * (along_x + along_y + along_z)
    weights = np.arange(1, 2 * size**3, 2, dtype=np.uint64)
    return f"digest {(block.view(np.uint32).ravel() * weights).sum():016x}\n"


HEAT3D = {"c++": [program("example-heat3d")], "python": [*PYTHON, EXAMPLES / "heat3d.py"]}


@pytest.mark.parametrize("language", HEAT3D)
@pytest.mark.parametrize(
    "shape, machines, size", [("1", 1, 7), ("5", 5, 53), ("2x2x2", 4, 53), ("3x2", 3, 2)]
)
def test_heat3d_on_any_shape(start_job, language, shape, machines, size):
    options = f"--shape {shape} --local {machines} --protect off"
    result = start_job(options, *HEAT3D[language], size, 37, env=PYTHON_ENV).finish()
    assert result.stdout == heat3d_line(size, 37), result.stderr


@pytest.mark.parametrize("language", HEAT3D)
def test_heat3d_through_a_crash_with_its_summary(start_job, language):
    size, steps = 53, {"c++": 8000, "python": 1500}[language]  # long enough to be caught at it
    job = start_job(PROTECTED + " --summary", *HEAT3D[language], size, steps, env=PYTHON_ENV)
    job.wait_for_superstep(2)
    with job.held():
        job.crash_in_pod(1)
    result = job.finish()
    assert result.stdout == heat3d_line(size, steps), result.stderr
    assert job.status()["pods"][1]["rollbacks"] >= 1
    rows = [row.split() for row in re.findall(r"^  m\d+ +(.*)", result.stderr, re.M)]
    assert len(rows) >= 6
    for row in rows:
        assert sum(map(float, row[:10])) == pytest.approx(100, abs=1)


def test_the_tutorial_starts_from_a_program_with_the_same_answer(tmp_path):
    built = tmp_path / "heat_mpi"
    compiler = ["mpicxx.mpich", "-O2", "-ffp-contract=off"]
    subprocess.run([*compiler, EXAMPLES / "heat_mpi.cpp", "-o", built], check=True)
    launcher = ["mpiexec.mpich", "-launcher", "fork", "-hosts", "127.0.0.1", "-n", 2]
    assert run(*launcher, built, SIZE, 3).stdout.splitlines() == heat_lines()[:3]


def test_the_tutorial_quotes_the_examples():
    def squeezed(text):
        return " ".join(text.split())

    sources = squeezed("".join(path.read_text() for path in EXAMPLES.glob("heat*.cpp")))
    quotes = re.findall(r"```cpp\n(.*?)```", (ROOT / "docs" / "tutorial.md").read_text(), re.S)
    assert len(quotes) > 5
    for quote in quotes:
        assert squeezed(quote) in sources


def test_the_program_in_the_readme(start_job):
    result = start_job("--shape 2x3 --local 6", program("page-README")).finish()
    # 60 has 12 divisors, and there are 10 epochs.
    assert (result.status, result.stdout) == (0, f"{12 * 10}\n"), result.stderr


def test_the_program_in_the_released_readme(start_job):
    result = start_job("--shape 2x3 --local 6", program("released-readme")).finish()
    # Each of 6 workers adds 1 in each of 10 epochs, and all 6 add up what they then read.
    assert (result.status, result.stdout) == (0, f"{6 * 10 * 6}\n"), result.stderr


def test_the_tests_of_heat_run_the_released_tutorial():
    """Before one of these changes, copy it to released/ and test it there too."""
    released = {
        "heat.cpp": "bb19b3057281fbe8",
        "heat.c": "91dcaac50d6a54c1",
        "heat.py": "3de055cc194f4b6d",
    }
    for name, digest in released.items():
        assert hashlib.sha256((EXAMPLES / name).read_bytes()).hexdigest().startswith(digest)


@pytest.mark.parametrize("page", ["programming", "stencil"])
def test_the_program_of_a_page_does_not_depend_on_the_shape(start_job, page):
    alone = run(program(f"page-{page}")).stdout
    result = start_job("--shape 2x2 --local 2 --protect off", program(f"page-{page}")).finish()
    assert float(alone) > 0 and result.stdout == alone, result.stderr


def test_conjugate_gradients(same_everywhere):
    size = 201
    line = scipy.sparse.diags([-1, 2, -1], [-1, 0, 1], (size, size))
    exact = scipy.sparse.linalg.spsolve(
        scipy.sparse.kronsum(line, line).tocsc(), np.ones(size**2)
    )
    word, centre = same_everywhere(program("example-conjugate_gradients"), size)[-1].split()
    assert (word, float(centre)) == ("centre", pytest.approx(exact[size**2 // 2], rel=1e-9))


def test_pagerank(same_everywhere):
    pages, odd, half = 5003, np.uint64(0x9E3779B97F4A7C15), np.uint64(32)
    hashes = np.arange(1, 8 * pages + 1, dtype=np.uint64) * odd
    draws = ((hashes ^ hashes >> half) * odd >> half) / 2**32
    links = ((draws * draws * draws * pages).astype(int), np.arange(8 * pages) // 8)
    shares = scipy.sparse.csr_matrix((np.full(8 * pages, 0.85 / 8), links), (pages, pages))
    exact, unsolved = scipy.sparse.linalg.gmres(
        scipy.sparse.identity(pages) - shares, np.full(pages, 0.15), tol=1e-12, atol=0
    )
    assert not unsolved and exact[0] > 100 * np.median(exact)
    last = same_everywhere(program("example-pagerank"), pages, 1000)[-1]
    assert [*map(float, last.split()[1::2])] == pytest.approx(exact[[0, pages // 2, -1]], rel=1e-6)


def test_mesh(start_job):
    nodes = np.arange(1009)
    others = np.concatenate([nodes + 1, nodes - 1, nodes**2]) % len(nodes)
    links = scipy.sparse.csc_matrix((np.ones(len(others)), (np.tile(nodes, 3), others)))
    exact = scipy.sparse.linalg.spsolve(3.05 * scipy.sparse.identity(1009) - links, nodes % 17)
    command = program("example-mesh"), len(nodes), 1500
    result = start_job("--shape 2x2 --local 2 --protect off", *command).finish()
    assert result.stdout == run(*command).stdout, result.stderr
    words = result.stdout.split()
    assert (int(words[1]), float(words[3])) == (exact.argmax(), pytest.approx(exact.max(), 1e-9))


def test_particles(same_everywhere):
    count, steps = 5003, 2000
    y, x, speed_y, speed_x = (np.arange(count) % period / period for period in (101, 103, 107, 109))
    inertia = 0.0
    for place, speed, stiffness in (y, speed_y, 1 / 256), (x, speed_x, 1 / 128):
        step = np.array([[1 - stiffness, 1], [-stiffness, 1]])
        offsets, _ = np.linalg.matrix_power(step, steps) @ [48 * place - 24, speed - 0.5]
        inertia += ((32 + offsets) ** 2).sum()
    last = same_everywhere(program("example-particles"), count, steps)[-1]
    assert float(last.split()[1]) == pytest.approx(inertia, rel=1e-9)
    assert int(last.split()[3]) == count * steps // 100


@pytest.mark.parametrize("basins, side", [(8, 32), (1, 5), (3, 2)])
def test_the_river_keeps_its_water(same_everywhere, basins, side):
    epochs = 10 if side > 5 else 20
    lines = same_everywhere(program("example-river"), basins, side, epochs)
    assert lines == river_lines(basins, side, epochs)


@pytest.mark.parametrize("shape", ["1", "5", "3x2", "9x1"])
def test_the_river_on_any_shape(start_job, shape):
    job = start_job(f"--shape {shape} --protect off", program("example-river"), 7, 9, 3)
    assert job.finish().stdout.splitlines() == river_lines(7, 9, 3)
