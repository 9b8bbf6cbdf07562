"""A copy of a job's folder is resumed, and the original lies beside it."""

import shutil

import pytest

from local_cluster import wait_until
from mpi_programs import CALM, build, inside, needs_image

pytestmark = needs_image

AFRESH = "--accept-changed-inputs"


class Site:
    def __init__(self, start_job, path):
        self.start_job, self.path = start_job, path
        self.program = build(path, "polder-mpicc", "frames.c")
        self.original, self.copy = path / "site", path / "copy"
        self.link = None  # where `run/link` leads

    def start(self, top, flags=""):
        options = f"--shape 2 --local 1 --save-every job=1000000 {CALM} {flags}"
        where = {"prefix": inside(top / "run"), "directory": top / "job"}
        return self.start_job(options, self.program, *self.arguments, **where)

    def out(self, top):
        return top / "run" / self.arguments[0]

    def advance(self, saves=True):
        out = self.out(self.original)
        goal = out / f"frame{len([*out.glob('frame*')]) + 3}"
        job = self.start(self.original)
        wait_until(goal.exists, "more frames")
        if not saves:
            return job.kill()
        job.launcher.terminate()
        assert job.finish().status == 75

    def fork(self, *arguments, **how):
        """The copy has changes from after its save, and the original goes on beyond those."""
        self.arguments = arguments
        (self.original / "run").mkdir(parents=True)
        (self.original / "run/input").touch()
        if self.link:
            (self.original / "run/link").symlink_to(self.link)
        self.out(self.original).mkdir()
        self.advance()
        self.advance(saves=False)
        shutil.copytree(self.original, self.path / "backup", **how)
        self.advance()
        (self.path / "backup").rename(self.copy)
        (self.path / "last").touch()

    def files(self):
        paths = [path for name in ("run", "out") for path in (self.original / name).rglob("*")]
        return {path: path.read_bytes() for path in paths if path.is_file()}

    def refusal(self, flags=AFRESH):
        """Of the copy's resume."""
        job = self.start(self.copy, flags)
        goal = self.out(self.copy) / f"frame{len([*self.out(self.copy).glob('frame*')]) + 9}"
        wait_until(lambda: goal.exists() or job.launcher.poll() is not None, "a refusal")
        assert not goal.exists()
        result = job.finish()
        assert result.status == 1
        return result.stderr

    def finish(self, top, flags=""):
        out = self.out(top)
        goal = f"frame{len([*out.glob('frame*')]) + 2}"
        job = self.start(top, flags)
        wait_until(lambda: (out / goal).exists() or job.launcher.poll() is not None, "a frame")
        (self.path / "stop").touch()
        result = job.finish()
        (self.path / "stop").unlink()
        assert result.status == 0, result.stderr
        rounds = (out / "log").read_text().split()
        assert rounds == [str(number) for number in range(len(rounds))]
        assert {path.name for path in out.glob("frame*")} == {f"frame{one}" for one in rounds}
        assert not [*out.glob(".polder-undo-" + "?" * 16)]


@pytest.fixture
def site(start_job, tmp_path, monkeypatch):
    monkeypatch.setenv("STOP_FILE", str(tmp_path / "stop"))
    monkeypatch.setenv("LAST_FILE", str(tmp_path / "last"))
    return Site(start_job, tmp_path)


@pytest.mark.parametrize("flags", [AFRESH, ""], ids=["afresh", "replayed"])
@pytest.mark.parametrize("out", ["out", "../out"], ids=["below", "beside"])
def test_a_copy_leaves_the_original_alone_although_it_reads_there(site, out, flags):
    site.fork(out, site.original / "run/input")
    before = site.files()
    site.finish(site.copy, flags)
    assert site.files() == before
    site.finish(site.original)


def test_a_copy_within_the_original(site):
    site.copy = site.original / "run/what-if"
    site.fork("out")
    before = {path: text for path, text in site.files().items() if site.copy not in path.parents}
    site.finish(site.copy, AFRESH)
    assert before.items() <= site.files().items()


def test_a_copy_without_the_notes_is_no_reason_to_use_the_originals(site):
    site.fork("out", ignore=shutil.ignore_patterns(".polder-undo-*"))
    before = site.files()
    assert "not copied with the job" in site.refusal()
    assert site.files() == before


def test_a_copy_that_writes_in_both_folders_is_refused_until_they_are_one(site):
    site.fork("out", site.original / "run/common.log")
    frames = set(site.out(site.original).iterdir())
    assert "would change the original's" in site.refusal()
    assert set(site.out(site.original).iterdir()) == frames
    (site.original / "run").rename(site.path / "away")
    (site.original / "run").symlink_to(site.copy / "run")
    site.finish(site.copy, AFRESH)


@pytest.mark.parametrize("flags", [AFRESH, ""], ids=["afresh", "replayed"])
@pytest.mark.parametrize("place", ["below", "outside", "behind a link"])
def test_a_copy_that_would_write_the_originals_files_is_refused(site, place, flags):
    out = site.original / ("run/out" if place == "below" else "out")
    if place == "behind a link":
        site.link = out.parent
    site.fork("link/out" if site.link else out, symlinks=True)
    before = site.files()
    assert f"Or move {site.original / 'run'} away" in site.refusal(flags)
    assert site.files() == before
    (site.original / "run").rename(site.path / "away")
    (site.original / "run").symlink_to(site.copy / "run")
    site.finish(site.copy, AFRESH)


def test_a_backup_does_not_hinder_a_job_that_writes_by_absolute_paths(site):
    site.fork(site.original / "run/out")
    site.finish(site.original)


def test_a_moved_job_is_taken_back_where_it_now_lies(site):
    site.fork("out")
    shutil.rmtree(site.copy / "run")
    (site.original / "run").rename(site.copy / "run")
    site.finish(site.copy, AFRESH)
