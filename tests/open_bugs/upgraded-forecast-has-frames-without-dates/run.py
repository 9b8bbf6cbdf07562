import os

from rig import BUILD, CONTROL, Job, WORK, broken, bug, right
from upgrade_kit import ACCEPT, FORECAST, earlier_save, last_words, stop_forecast, valley

import warnings

import xarray

warnings.simplefilter("ignore")


def scenario():
    valley(
        "start = 2024-01-31T18:00:00Z\nframe_every = 3000\n[[inflow]]\nx = 20\ny = 240\nradius ="
        " 15\ndischarge = 2\n"
    )


def make():  # with 0.3.0
    scenario()
    stop_forecast(4000)


if CONTROL:  # this release makes the save
    os.environ["PATH"] = f"{BUILD}/bin:{os.environ['PATH']}"
    make()
else:
    earlier_save(make)
job = Job("job", f"--shape 1 {ACCEPT}", FORECAST)
if job.wait() != 0:
    broken(last_words(job))
frames = xarray.open_zarr(str(WORK / "out/frames.zarr"))
if missing := int(frames.date.isnull().sum()):
    try:
        frames.swap_dims(time="date").sel(date="2024-02-01T05:00", method="nearest")
        more = ""
    except Exception as error:
        more = f", and choosing any frame by its date fails: {error}"
    bug(f"{missing} of {frames.time.size} frames have no date{more}")
right("every frame has its date")
