"""A stopped job whose folder was copied cannot resume, if one rank soon renames another's open
log."""

from rig import CONTROL, Job, broken, bug, right, run

from mpi_kit import CALM, build_mpi, folder, last_words, open_gate

out, program = folder("out"), [build_mpi("model.c")]


def start(flag=""):
    return Job("job", f"--shape 3 --local 3 {CALM} {flag}", program, cwd=out)


job = start()
job.steady(20)
if job.stop() != 75:
    broken(last_words(job))
if not CONTROL:  # as a move to another file system does
    run("sh", "-c", "mv out old && cp -a old out && rm -r old")
open_gate("end")
failures = []
for flag in ["", *3 * ["--accept-changed-inputs"]]:
    job = start(flag)
    if job.wait(60) == 0:
        break
    failures.append(last_words(job))
else:
    bug(f"all four resumes fail: {failures[0]} ... {failures[-1]}")
wrong = [p.name for p in out.glob("log.*") if p.read_text() != "head\ntail\n"]
if wrong:
    bug(f"status 0, but {len(wrong)} logs are wrong")
right(f"after {len(failures)} refusals")
