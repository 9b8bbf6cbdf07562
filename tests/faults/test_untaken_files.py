"""A file loses no row unless a replay takes it up, and none for the lack of a note."""

import random
import shutil

import pytest

from faults.test_resumed_files import site  # noqa: F401
from faults.test_shared_files import folder  # noqa: F401
from local_cluster import wait_until

# Each execution has names of its own, and looks at those of the others.
NAMED_BY_PROCESS = """
    import sys
    name = f"log-{{os.getpid()}}"
    if rank == 3 and n is None:
        sys._held = open(name + "-held", "{mode}", 1)
    elif rank == 3:
        print(n, file=sys._held)
        if n >= {first}:
            with open(name, "a") as file:
                print(n, file=file)
            if n in {rotations}:
                os.rename(name, f"{{name}}.{{n}}")
        if n in {looks}:
            [{look} for old in Path().glob("log-*")]
"""


@pytest.mark.parametrize("seed", range(6))
def test_logs_that_no_replay_opens_keep_their_bytes(site, seed):  # noqa: F811
    draw = random.Random(seed)
    site.cut_power(
        NAMED_BY_PROCESS.format(
            mode="wa"[seed % 2],
            first=draw.choice([0, 0, 5]),
            rotations=draw.sample(range(7), draw.randrange(3)),
            looks=draw.sample(range(4, 10), 3),
            look=draw.choice(["old", "old.stat()", "old.read_text()"]),
        )
    )
    written = {path: path.read_text() for path in site.out.iterdir()}
    if seed % 3 == 2:
        shutil.rmtree(*site.path.glob("job/.polder-changes-*"))
    site.finish("--accept-changed-program" * (seed % 3 == 1))
    assert {path: path.read_text() for path in written} == written
    assert not [*site.out.glob(".polder-*")]


@pytest.mark.parametrize("options", ["", "--accept-changed-program"])
def test_a_replay_is_shown_its_log_as_it_was_until_it_goes_on(site, options):  # noqa: F811
    site.cut_power(
        """
    if rank == 0 and n is not None:
        for name, turns in ("log", (0, 2, 6, 8)), ("late", (6, 9)):
            rows = "".join(f"{turn}\\n" for turn in turns if turn < n)
            assert (name in os.listdir()) == os.path.exists(name) == bool(rows)
            assert not rows or Path(name).read_text() == rows
            if n in turns:
                with open(name, "a") as file:
                    print(n, file=file)
"""
    )
    site.finish(options)
    assert (site.rows("log"), site.rows("late")) == ([*"0268"], [*"69"])


def test_rows_that_a_replay_writes_otherwise_are_kept_beside_the_table(site):  # noqa: F811
    site.cut_power(
        """
    import sys
    if (n, rank) == (None, 0):
        sys._table = open("table", "w", 1)
    elif rank == 0:
        print(f"{n}:{os.getpid()}", file=sys._table)
"""
    )
    written = site.rows()
    site.finish()
    assert site.rows()[:4] + site.rows(".polder-displaced-table") == written
    assert [row[0] for row in site.rows()] == [*"0123456789"]


CLEARED = """
    if job.rank == 3:
        for old in Path().glob("frame-*"):
            old.unlink()
    for step in job.supersteps(8):
        if job.rank == 0 and 0 < step.number < 5:
            write(f"frame-{step.number}", str(step.number))
        step.number == 7 and gate("go")
"""


@pytest.mark.parametrize("save_every", [5, 1000])
def test_notes_that_are_deleted_during_a_run_cost_no_frame(folder, save_every):  # noqa: F811
    job = folder.start(CLEARED, save_every)
    folder.await_gate("go")
    job.wait_for(lambda now: now["saved"] == 5 or save_every > 5)
    shutil.rmtree(*job.directory.glob(".polder-changes-*"))
    folder.crash(rank=3, awaits_rollback=False)
    if save_every == 5:
        result = job.finish()
        assert result.status == 1 and "no note of what it holds" in result.stderr
    else:
        wait_until(lambda: job.stderr.count("at the gate go: rank 3") > 1, "the second arrival")
        folder.open("go")
        assert job.finish().status == 0
    frames = {path.name: path.read_text() for path in folder.path.glob("out/*")}
    assert frames == {f"frame-{n}": str(n) for n in range(1, 5)}


CLEARINGS = {
    "removes": '[old.unlink() for old in Path().glob("frames/*")]',
    "removes the tree": 'shutil.rmtree("frames", ignore_errors=True)',
    "moves away": 'os.path.exists("frames") and os.rename("frames", f"old-{os.getpid()}")',
}


@pytest.mark.parametrize("clearing", CLEARINGS)
def test_a_second_try_without_notes_loses_no_frame_either(site, clearing):  # noqa: F811
    site.cut_power(
        f"""
    import shutil
    if (n, rank) == (None, 0):
        {CLEARINGS[clearing]}
    if n and rank == 4:
        os.makedirs("frames", exist_ok=True)
        Path(f"frames/{{n}}").write_text(str(n) * (n % 2))
"""
    )
    shutil.rmtree(*site.path.glob("job/.polder-changes-*"))
    for _ in range(2):
        result = site.start("").finish()
        last = 9 if result.status == 0 else 3
        assert result.status == 0 or "no note of what it holds" in result.stderr
        for n in range(1, last + 1):
            assert (site.out / f"frames/{n}").read_text() == str(n) * (n % 2)


def test_a_file_from_before_the_job_needs_no_note(site):  # noqa: F811
    """As on a host that is new to the job, and has an earlier job's files."""
    (site.path / "elsewhere").mkdir()
    (site.path / "elsewhere/frame-99").write_text("stale")
    (site.path / "elsewhere/settings").write_text("stale")
    site.cut_power(
        """
    if (n, rank) == (None, 0):
        [old.unlink() for old in Path().glob("frame-*")]
        Path("settings").write_text("new")
"""
    )
    shutil.rmtree(*site.path.glob("job/.polder-changes-*"))
    shutil.rmtree(site.out)
    (site.path / "elsewhere").rename(site.out)
    site.finish()
    assert {path.name: path.read_text() for path in site.out.iterdir()} == {"settings": "new"}
