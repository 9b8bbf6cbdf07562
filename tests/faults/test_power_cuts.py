"""What Polder calls saved or finished is synced: these disks forget everything else."""

import contextlib
import itertools

import pytest

from faults.disks import VolatileDisk
from faults.injuries import wait_until_whole
from faults.mixer import Mixer
from local_cluster import program, run

MACHINES = 6
CUTS = 4
REFUSED = 2
OPTIONS = f"--shape 2x3 --local {MACHINES}"


@pytest.fixture
def mount_disks(as_root, tmp_path):
    numbers = itertools.count()
    with contextlib.ExitStack() as mounted:

        def mount(*folders):
            disks = (VolatileDisk(tmp_path / f"disk{next(numbers)}", place) for place in folders)
            return [mounted.enter_context(contextlib.closing(disk)) for disk in disks]

        yield mount


@pytest.fixture
def blackouts(mount_disks, start_job, tmp_path):
    """Each machine has a disk of its own, since one sync commits a whole disk's journal."""
    directory = tmp_path / "job"
    disks = mount_disks(*(directory / f"m{number}" for number in range(MACHINES)))
    mixer = Mixer(tmp_path / "mixer", "2x3")

    def start(prefix=()):
        options = f"{OPTIONS} --save-every job=3"
        return start_job(options, *mixer.command, directory=directory, prefix=prefix)

    def cut_power(job):
        """Returns the last superstep that was reported saved."""
        job.kill()
        saved = job.status()["saved"]
        for disk in disks:
            disk.cut_power()
        return saved

    return mixer, start, cut_power


def test_a_job_save_survives_power_cuts(blackouts):
    mixer, start, cut_power = blackouts
    saved, printed = 0, ""
    for _ in range(CUTS):
        job = start()
        status = wait_until_whole(job, saved=saved + 9)
        assert (status["resumed_from"] or 0) >= saved
        saved = cut_power(job)
        printed += job.stdout
    last = start()
    mixer.finish(last, earlier=printed, printer_lost=True)
    assert last.status()["resumed_from"] >= saved


def test_lines_in_a_file_survive_a_power_cut(mount_disks, start_job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    [disk] = mount_disks(tmp_path / "logs")
    shell = ["sh", "-c", 'exec "$@" >> logs/out', "-"]
    words = "--shape 3 --local 3 --save-every job=5", program("ticker"), "gate"
    (tmp_path / "logs/out").touch()
    assert run("sync", tmp_path / "logs").status == 0
    first = start_job(*words, prefix=shell)
    first.wait_for(lambda status: status["saved"] >= 5)
    first.kill()
    disk.cut_power()
    (tmp_path / "gate").touch()
    assert start_job(*words, prefix=shell, directory=first.directory).finish().status == 0
    lines = (tmp_path / "logs/out").read_text().split()
    assert list(dict.fromkeys(lines)) == [str(number) for number in range(1000)]


def test_these_cuts_would_show_a_missing_sync(blackouts):
    """Without syncs, the cuts that a job save survives above lose one.

    Others may commit a disk's journal at any moment, as etcd does. The disk then keeps an older
    save, or a file's name without its bytes. So only the loss is certain, and not its form.
    """
    _, start, cut_power = blackouts
    saved = 0
    for _ in range(CUTS + 1):
        job = start(prefix=["eatmydata"])
        try:
            status = wait_until_whole(job, saved=saved + 9)
        except AssertionError:
            assert saved and job.launcher.poll() == REFUSED, job.stderr
            return
        if (status["resumed_from"] or 0) < saved:
            return
        saved = cut_power(job)
    pytest.fail("every save has survived without a sync")


def test_results_are_durable_once_the_job_has_finished(mount_disks, start_job, tmp_path):
    (disk,) = mount_disks(tmp_path / "shared")
    out = tmp_path / "shared" / "results"
    flood = [program("polder-flood"), *"--synthetic basin --cells 64 --steps 100 --out".split()]
    assert start_job(OPTIONS, *flood, out).finish().digest

    def contents():
        return {path: path.read_bytes() for path in out.rglob("*") if path.is_file()}

    written = contents()
    disk.cut_power()
    assert out / "balance.csv" in written and contents() == written
