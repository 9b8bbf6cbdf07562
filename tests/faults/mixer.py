"""The test's side of mixer.cpp."""

import tempfile
from pathlib import Path

from local_cluster import program, run

# Five seconds of crawling: no worker passes the last epoch before it has read which that is.
EPOCHS_TO_GO = 100


def name_last_epoch(folder, last):
    (folder / "last.new").write_text(str(last))
    (folder / "last.new").rename(folder / "last")


class Mixer:
    """A program that crawls for as long as a test needs, and then knows what it had to print."""

    def __init__(self, folder, shape, *options):
        folder.mkdir()
        self._folder = folder
        self._shape = shape
        self._options = options
        self._last = 0
        self.command = [program("mixer"), folder, *options]

    def release(self, superstep, epochs_to_go=EPOCHS_TO_GO):
        """Lets a job that has got to about this superstep run to its end."""
        self._last = superstep + epochs_to_go
        name_last_epoch(self._folder, self._last)

    def calm_output(self):
        """From a run without faults, saves or etcd."""
        with tempfile.TemporaryDirectory() as scratch:
            name_last_epoch(Path(scratch), self._last)
            polder = [program("polder"), "run", "--shape", self._shape, "--protect", "off"]
            mixer = [program("mixer"), scratch, *self._options]
            result = run(*polder, "--dir", Path(scratch) / "job", "--", *mixer)
        assert result.digest and len(result.stdout.splitlines()) == self._last + 2
        return result.stdout

    def finish(self, job, earlier="", printer_lost=False, epochs_to_go=EPOCHS_TO_GO):
        """Runs the job to its end. With the output of `earlier` runs, it must match a calm one."""
        status = job.wait_for(lambda status: status["state"] == "running", "it runs")
        self.release(status["superstep"], epochs_to_go)
        result = job.finish()
        assert result.status == 0, result.stderr
        self.check_output(earlier + result.stdout, printer_lost)

    def check_output(self, output, printer_lost=False):
        """Only the loss of the machine that prints may repeat lines. Nothing may lose one."""
        lines = output.splitlines()
        assert (list(dict.fromkeys(lines)) if printer_lost else lines) == (
            self.calm_output().splitlines()
        )

    def diary(self, rank):
        """(step, time) for each step that this rank has run, in replays too."""
        path = self._folder / f".polder-diary-{rank}"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [(int(step), float(time)) for step, time in map(str.split, lines)]

    def repeated_steps(self, rank):
        steps = [step for step, _ in self.diary(rank)]
        return len(steps) - len(set(steps))
