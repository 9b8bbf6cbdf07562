"""A stopped job has its settings edited. They are given as --config=model.toml, and in the control as --config model.toml."""


from rig import CONTROL, Job, WORK, broken, bug, right
from clients_kit import complaint, finish, python

program = (
    python(
        """
    import argparse
    parser = argparse.ArgumentParser()
    parser.add_argument("--config")
    with polder.Job() as job:
        with open(parser.parse_args().config) as _file:
            settings = _file.read().strip()
        for step in job.supersteps(1000):
            crawl()
        if job.rank == 0:
            job.print(settings)
"""
    )
    + (["--config", "model.toml"] if CONTROL else ["--config=model.toml"])
)
FLAGS = "--shape 3 --local 3 --dead-after 5"
(WORK / "model.toml").write_text("rain = 3\n")
job = Job("job", FLAGS, program)
job.steady(10)
if job.stop() != 75:
    broken(complaint(job))
(WORK / "model.toml").write_text("rain = 70\n")
job = Job("job", FLAGS, program)
code = finish(job)
said = [line for line in job.err.splitlines() if "model.toml" in line]
(right if code in (1, 2) and said else bug)(
    f"status {code}, printed {job.out.strip()!r}, and said {said}"
)
