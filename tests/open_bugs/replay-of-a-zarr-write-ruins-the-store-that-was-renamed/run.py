"""A job writes a Zarr store and renames it. Then one machine crashes or is drained. The control has no fault."""

from cases import judge

STORE = """
    with polder.Job() as job:
        depth = job.array("depth", 12, np.float32)
        output = polder.zarr.Output(job, depth, "new.zarr", ["x"])
        for step in job.supersteps(21):
            step.update(depth)[...] += 1
        output.write()
        for step in job.supersteps(12):
            if (step.number, job.rank) == (0, 0):  # "write to another store, and rename it afterwards"
                shutil.rmtree("state.zarr", ignore_errors=True)
                os.rename("new.zarr", "state.zarr")
            gate(step, at=2)
"""
BEHIND = """
    with polder.Job() as job:
        depth = job.array("depth", 12, np.float32)
        output = polder.zarr.Output(job, depth, "new.zarr", ["x"])
        for step in job.supersteps(5):
            step.update(depth)[...] += 1
        output.write()
        if job.rank == 0:
            shutil.rmtree("state.zarr", ignore_errors=True)
            os.rename("new.zarr", "state.zarr")
        for step in job.supersteps(30):
            gate(step, at=15)
"""
judge({"store": (STORE, [("crash", 1), ("crash", 4)]), "behind": (BEHIND, [("drain", 0)])})
