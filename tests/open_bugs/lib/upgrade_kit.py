"""Saves of earlier releases, for the scripts about upgrades.

A script unpacks the save that lies beside it, which the earlier release has really written. With OLD_PREFIX set to an
installation of that release, it runs the release and makes the save afresh. PACK=1 then packs it beside the script.
"""
import os
import re
import shutil
import tarfile

import rig
from rig import CONTROL, HERE, WORK, Job, broken

LEFT_OUT = ("control", "key", "status", "events.jsonl", "record.room", "so_far", "map.png")
ACCEPT = "--accept-changed-program"


def earlier_save(make):
    """`make()` runs and stops a job in WORK. Its `polder`, `polder-flood` and Python package are the earlier release's."""
    packed = HERE / ("saved-control.tar.xz" if CONTROL else "saved.tar.xz")
    today = dict(
        PATH=f"{rig.BUILD}/bin:{os.environ['PATH']}",
        PYTHONPATH=os.environ["PYTHONPATH"],
        OMP_NUM_THREADS="1",
    )
    if prefix := os.environ.get("OLD_PREFIX"):
        old, polder = shutil.copytree(prefix, WORK / "old", symlinks=True), rig.POLDER
        os.environ.update(
            today,
            PATH=f"{old}/bin:{os.environ['PATH']}",
            PYTHONPATH=f"{old}/lib/python3/dist-packages",
        )
        rig.POLDER = old / "bin/polder"
        make()
        rig.POLDER = polder
        shutil.rmtree(old)
        if os.environ.get("PACK"):
            with tarfile.open(packed, "w:xz") as tar:
                for path in WORK.iterdir():
                    if not path.name.startswith("tmp"):
                        tar.add(
                            path,
                            path.name,
                            filter=lambda one: (
                                None if os.path.basename(one.name) in LEFT_OUT else one
                            ),
                        )
    else:
        shutil.unpack_archive(packed, WORK)
    os.environ.update(today)


def stop_when(job, test):
    job.until("the moment to stop", test)
    if job.stop() != 75:
        broken(f"the earlier release did not stop: {job.err[-300:]}")


def last_words(job):
    return " ".join(job.err.strip().splitlines()[-1:]).replace(str(WORK), "")[:300]


FORECAST = ["polder-flood", "scenario.toml", "--out", "out"]


def valley(sections, duration=40000):
    """A scenario on 128 by 96 cells of 5 m, whose valley falls to an outflow in the east."""
    rows = "".join(
        " ".join(f"{20 - 0.01 * x + 0.03 * abs(y - 48):.2f}" for x in range(128)) + "\n"
        for y in range(96)
    )
    (WORK / "dem.asc").write_text(
        "ncols 128\nnrows 96\nxllcorner 0\nyllcorner 0\ncellsize 5\n" + rows
    )
    (WORK / "scenario.toml").write_text(
        f'terrain = "dem.asc"\nmanning = 0.04\nduration = {duration}\ngauge_every = 600\n'
        f'{sections}\n[[outflow]]\nedge = "east"\n'
    )


def stop_forecast(after=2000):
    stop_when(
        Job("job", "--shape 1", FORECAST),
        lambda status: (status.get("progress") or {}).get("now", 0) >= after,
    )


def paste(messages):
    """Puts each line that the messages offer into the scenario, and returns how many there were."""
    text = (WORK / "scenario.toml").read_text()
    lines = re.findall(r'paste it: (\w+) = (\{ file = "([^"]+)".*?\})', messages)
    for key, value, file in lines:
        text = re.sub(rf'^{key} = .*"{re.escape(file)}".*$', f"{key} = {value}", text, flags=re.M)
    (WORK / "scenario.toml").write_text(text)
    return len(lines)


def inflow():
    """The volume that has come in by the last row of balance.csv."""
    head, *rows = (WORK / "out/balance.csv").read_text().splitlines()
    return float(rows[-1].split(",")[head.split(",").index("inflow")])
