from rig import BUILD, CHECKOUT, CONTROL, HERE, Job, WORK, broken, bug, right, run

done = run(
    "gfortran",
    "-cpp",
    *["-DONLY_READ"] * CONTROL,
    next(CHECKOUT.glob("[fis]*/**/polder.f90")),
    HERE / "rain.F90",
    "-o",
    "rain",
    f"-L{BUILD}",
    f"-Wl,-rpath,{BUILD}",
    "-lpolder",
)
if done.returncode:
    broken(f"rain.F90 does not build: {done.stderr[-600:]}")


def forecast(rain):
    (WORK / "rain.txt").write_text(f"{rain}\n")
    job = Job("job", "--shape 2", [WORK / "rain", "rain.txt"])
    return job.wait(100), job.out.split(), job.err.splitlines()[-1]


if forecast(3)[:2] != (0, ["rain", "3"]):
    broken("the first forecast failed")
status, words, last = forecast(70)
if status == 0 and words != ["rain", "70"]:
    bug(f"the input has changed, but the command printed {words} and exited with 0: {last}")
right(f"exit status {status} with {words}")
