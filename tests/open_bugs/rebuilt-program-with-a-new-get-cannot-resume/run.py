from rig import BUILD, CONTROL, Job, broken, bug, build, right

FLAGS = "--shape 2x2 --dead-after 4"
# As when Polder is built as a part of the user's project (docs/install.md).
STATIC = [
    BUILD / "src" / name
    for name in ("worker/libpolder_worker.a", "os/libpolder_channel.a", "model/libpolder_model.a")
]
STATIC += ["-lfmt", "-lxxhash", "-lzstd", "-Wl,--as-needed"]
# The control's first program already has a call of get(), which it never makes.
job = Job("job", FLAGS, [build("gauge.cpp", *STATIC, *(["-DHAS_AN_IDLE_GET"] if CONTROL else []))])
job.until("superstep 10", lambda status: status["superstep"] >= 10)
if job.stop() != 75:
    broken(job.err[-300:])
job = Job(
    "job", f"{FLAGS} --accept-changed-program", [build("gauge.cpp", *STATIC, "-DSHOWS_A_GAUGE")]
)
if job.wait() != 0 or job.out.splitlines()[-1:] != ["5999"]:
    bug(f"the resume ends with status {job.wait()}: {job.err.strip().splitlines()[-1]}")
right("the rebuilt program resumed, and read its gauge")
