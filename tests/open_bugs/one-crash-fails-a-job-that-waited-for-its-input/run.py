"""A program waits for the file in its argument, and then runs. One crash follows. In the control the file is there at once."""


from rig import CONTROL, Job, WORK, bug, right
from clients_kit import await_true, complaint, lose, python, release, saved

program = (
    python(
        """
    with polder.Job() as job:
        while not os.path.exists(sys.argv[1]):
            open(f"waiting{job.rank}", "w").close()
            time.sleep(0.1)
        with open(sys.argv[1]) as _file:
            rain = int(_file.read())
        total = job.state("total", np.int64)
        for step in job.supersteps(500):
            step.set(total, step.get(total) + rain)
            crawl()
        if job.rank == 0:
            job.print(job.get(total))
"""
    )
    + ["rain.txt"]
)
FLAGS = "--shape 3 --local 3 --spares 1 --dead-after 5"
(WORK / ("rain.txt" if CONTROL else "draft")).write_text("3")
job = Job("job", FLAGS, program)
if not CONTROL:
    await_true("the wait", lambda: len(list(WORK.glob("waiting*"))) == 3)
    (WORK / "draft").rename(WORK / "rain.txt")
saved(job, 20)
lose(job, 2)
release()
code = job.wait(60)
(right if (code, job.out.split()) == (0, ["1500"]) else bug)(
    f"status {code}, printed {job.out.split()}. {complaint(job)}"
)
