from rig import CONTROL, Job, WORK, bug, right
from upgrade_kit import (
    ACCEPT,
    FORECAST,
    earlier_save,
    inflow,
    last_words,
    paste,
    stop_forecast,
    valley,
)

RIVERS = 5 if CONTROL else 6


def make():  # with 0.3.0
    for n in range(RIVERS):
        (WORK / f"river{n}.csv").write_text(
            "# Gauged at the bridge\ntime,discharge\n0,1\n50000,2\n"
        )
    valley(
        "".join(
            f'[[inflow]]\nx = {20 + 30 * n}\ny = 240\ndischarge = "river{n}.csv"\n'
            for n in range(RIVERS)
        )
    )
    stop_forecast()


earlier_save(make)
job = Job("job", f"--shape 1 {ACCEPT}", FORECAST)
for _ in range(2 * RIVERS):
    if job.wait() == 0 or not paste(job.err):
        break
    job = Job("job", f"--shape 1 {ACCEPT} --accept-changed-inputs", FORECAST)
if job.wait() != 0:
    bug(
        f"with the {RIVERS} offered lines pasted, the resume ends with status {job.wait()}:"
        f" {last_words(job)}"
    )
if not job.status().get("resumed_from") or abs(inflow() - 56000 * RIVERS) > 10:
    bug(f"it resumed from {job.status().get('resumed_from')}, and took in {inflow()} m3")
right("the saved forecast took the lines and finished")
