"""A GeoPackage of levees is open in a GIS, which saves its edits to the -wal file. A crest is lowered between two runs."""

from files_kit import WORK, table
from osgeo import ogr

from rig import CONTROL, FLOOD, Job, broken, bug, right
from inputs_kit import lines, polder

import sqlite3

from osgeo import gdal

name = lines("levees.gpkg", [([(100, -20), (100, 220)], 5)])
if not CONTROL:
    with sqlite3.connect(WORK / name) as database:
        database.execute("create table other_layers as select randomblob(6000000)")
    database.close()
gdal.SetConfigOption("OGR_SQLITE_JOURNAL", "WAL")
editor = ogr.Open(str(WORK / name), 1)
layer = editor.GetLayerByName("levees")
LEVEE = f'file = "{name}"\ncrest = "crest"'


def as_job():
    job = Job("job", "--shape 2 --local 3", [FLOOD, "run0.toml", "--out", "results"])
    if job.wait(120) != 0:
        broken(f"the job failed: {job.err[-400:]}")
    return (
        round(float(table(WORK / "results", "gauges.csv")[-1]["depth"]), 1),
        job.err.strip().splitlines()[-1],
    )


if polder(LEVEE, 4) != [0] or as_job()[0] != 0:
    broken("a levee of 5 m did not hold a sea of 4 m")
feature = layer.GetFeature(1)
feature.SetField("crest", 3)
layer.SetFeature(feature)
[expected] = polder(LEVEE, 4)
if expected < 2:
    broken("the edit did not reach a new run")
depth, words = as_job()
if depth != expected:
    bug(f"the town has {depth} m of water, and {expected} m with the file as it is now: {words}")
right(f"the job ran again, and the town has {depth} m")
