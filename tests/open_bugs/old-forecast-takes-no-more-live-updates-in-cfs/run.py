from rig import CONTROL, Job, WORK, bug, right, run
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

UNIT, SIZE = ("m3/s", 1) if CONTROL else ("cfs", 0.028316846592)


def river(later):
    """1 m3/s until 90,000 s, and `later` from there on."""
    rows = "".join(
        f"{time},{flow / SIZE:.6f}\n"
        for time, flow in ((0, 1), (90000, 1), (90001, later), (110000, later))
    )
    (WORK / "river.csv").write_text(f"time,flow ({UNIT}) at the bridge\n{rows}")


def make():  # with 0.3.0
    river(1)
    valley(
        (
            '[[inflow]]\nx = 20\ny = 240\nradius = 15\ndischarge = { file = "river.csv", live ='
            " true }\n"
        ),
        100000,
    )
    stop_forecast()


earlier_save(make)
river(9)  # the next forecast of the river has a flood
checked = run(*FORECAST, "--check")
original = (WORK / "scenario.toml").read_text()
offered = paste(checked.stdout + checked.stderr)
job = Job("job", f"--shape 1 {ACCEPT} --accept-changed-inputs", FORECAST)
refusal = ""
if job.wait() != 0:
    refusal = (
        f"with the offered line pasted, the resume ends with status {job.wait()}:"
        f" {last_words(job)}\nWithout it, "
    )
    (WORK / "scenario.toml").write_text(original)
    job = Job("job", f"--shape 1 {ACCEPT} --accept-changed-inputs", FORECAST)
if job.wait() != 0 or abs(inflow() - 180000) > 100:
    bug(f"{refusal}the status is {job.wait()}, and {inflow():.0f} m3 came in, not 180000")
right(f"the saved forecast took {offered} pasted line and the update")
