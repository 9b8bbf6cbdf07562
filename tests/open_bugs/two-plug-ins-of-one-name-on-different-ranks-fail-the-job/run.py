"""Rank 0 loads ocean/libmodel.so, and the others river/libmodel.so. No fault. In the control their names differ."""


from rig import CONTROL, WORK, broken, bug, right, run
from clients_kit import complaint, python, run_job

names = ["ocean/libmodel.so", "river/libriver.so" if CONTROL else "river/libmodel.so"]
for name, value in zip(names, (100, 1)):
    (WORK / name).parent.mkdir()
    if run(
        "cc",
        "-shared",
        "-fPIC",
        "-x",
        "c",
        "-",
        "-o",
        name,
        input=f"int flow(void) {{ return {value}; }}",
    ).returncode:
        broken(f"{name} does not build")
program = python(
    f"""
    import ctypes
    with polder.Job() as job:
        _model = ctypes.CDLL(os.path.abspath({names}[job.rank > 0]))
        total = job.state("total", np.int64)
        for step in job.supersteps(10):
            step.sum(total, _model.flow())
        if job.rank == 0:
            job.print(job.get(total))
"""
)
job = run_job("--shape 3 --local 3 --dead-after 5", program)
(right if (job.code, job.out.split()) == (0, ["102"]) else bug)(
    f"status {job.code}, printed {job.out.split()}. {complaint(job)}"
)
