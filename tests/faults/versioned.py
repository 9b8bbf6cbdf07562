"""A small job whose result shows which version of its files it has read."""

import subprocess
import sys
import textwrap

from faults.injuries import crash, members, polder, wait_until_whole
from local_cluster import SANITIZER
from scripted import PYTHON_ENV

EPOCHS = 300
RANKS = 3
LARGE = 5 << 20  # more than a job copies

# It adds up `rate()` in every superstep, and crawls for as long as the file `slow` is there.
MODEL = f"""
import ctypes, os, sys, time
import numpy as np, polder
with polder.Job() as job:
    total = job.state("total", np.int64)
    own = job.state("own", np.int64)
{{}}
    for step in job.supersteps({EPOCHS}):
        if os.path.exists("slow"):
            time.sleep(0.2)
        step.set(own, step.get(own) + rate())
        step.sum(total, step.get(own))
    if job.rank == 0:
        job.print(job.get(total))
"""

# A sanitizer's runtime must come first, before the library that the agent preloads.
SANITIZED = f'LD_PRELOAD={SANITIZER}:libstdc++.so.6:$LD_PRELOAD LSAN_OPTIONS=detect_leaks=0 "$@"'
PYTHON = [*(["sh", "-c", SANITIZED, "sh"] if SANITIZER else []), sys.executable]


class Model:
    """A job in a folder of its own. Every file starts out as giving a rate of 1."""

    def __init__(self, start_job, folder):
        self._start_job = start_job
        self.folder = folder
        self.shape = str(RANKS)
        self.environment = {}
        self.working_directory = None

    def write(self, name, content):
        path = self.folder / name
        path.parent.mkdir(exist_ok=True, parents=True)
        path.write_text(content)

    def link(self, name, target):
        (self.folder / "new-link").symlink_to(target)
        (self.folder / "new-link").rename(self.folder / name)

    def compile(self, name, rate):
        self.compile_source(name, f"int number = {rate}; int rate(void) {{ return number; }}")

    def compile_source(self, name, source):
        self.write("rate.c", source)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "rate.c", "-o", name], cwd=self.folder, check=True
        )

    def start(self, body, *arguments, **settings):
        self.launch(body, *arguments, **settings)
        self.job.wait_for_superstep(2)

    def launch(self, body, *arguments, wrapper=(), options="", script="model.py"):
        self.write(script, MODEL.format(textwrap.indent(textwrap.dedent(body), "    ")))
        self.write("slow", "")
        self.command = [*wrapper, *PYTHON, script, *arguments]
        self.run(options)

    def run(self, options=""):
        self.job = self._start_job(
            f"--shape {self.shape} --local {RANKS} {options}",
            *self.command,
            directory=self.folder / "job",
            env={**PYTHON_ENV, **self.environment},
            prefix=["env", "-C", self.working_directory or self.folder],
        )

    def stop(self):
        polder("stop", self.job)
        assert self.job.finish().status == 75

    def lose_a_machine(self):
        """Its successor is a new agent, which has read nothing."""
        lost = members(wait_until_whole(self.job), 0)[-1:]
        crash(lost)
        return lost

    def finish(self):
        (self.folder / "slow").unlink(missing_ok=True)
        return self.job.finish()

    def expect_first_version(self):
        result = self.finish()
        assert (result.status, result.stdout) == (0, f"{EPOCHS * RANKS}\n"), result.stderr
        return result

    def expect_refusal(self, name):
        result = self.job.finish()
        assert result.status == 1 and result.stdout == ""
        assert f"{name} has changed" in result.stderr.splitlines()[-1], result.stderr
