import shutil

from rig import CONTROL, HERE, Job, WORK, bug, build, right, run
from upgrade_kit import ACCEPT, earlier_save, last_words, stop_when

COMMAND = [] if CONTROL else ["-DRUNS_A_COMMAND"]


def make():  # with 0.3.0, which also resumes this job
    old = WORK / "old"
    shutil.copy(HERE / "spin_up.cpp", old)
    run(
        "c++",
        "-std=c++20",
        "-Iinclude",
        "spin_up.cpp",
        "-o",
        "../spin_up",
        "-DLEAVE=break",
        *COMMAND,
        "-Llib",
        f"-Wl,-rpath,{old}/lib",
        "-lpolder",
        cwd=old,
    )
    stop_when(Job("job", "--shape 1", ["./spin_up"]), lambda status: status["superstep"] >= 10)
    stop_when(Job("job", "--shape 1", ["./spin_up"]), lambda status: status["superstep"] >= 150)
    (WORK / "spin_up").unlink()


earlier_save(make)
build("spin_up.cpp", "-DLEAVE=step.end_loop()", *COMMAND)  # the changelog's step
job = Job("job", f"--shape 1 {ACCEPT}", ["./spin_up"])
if job.wait() != 0 or job.out != "500\n":
    bug(f"with end_loop(), the resume ends with status {job.wait()}: {last_words(job)}")
right("the job resumed with end_loop()")
