"""`polder check` compares a program's arrays with those of a run in one pod."""

from faults.test_drill_and_check import try_script
from local_cluster import program, run

# Water moves one cell to the right in each step. The tiles of `sound` follow the shape.
FLOW = """
    cuts = [[3], []] if job.shape[0] == 1 else [[], [451]]
    sound = job.array("sound", polder.Layout(np.s_[:7, :900], cuts), np.int16)
    water = job.array("water", 12, np.float64, halo=1)
    pods = job.array("pods", 2, np.int64)
    for epoch in job.supersteps(3):
        if epoch.number == 0:
            epoch.put(sound, (5 * job.rank, 299 * job.rank), 7)
            epoch.put(water, 6 * job.rank + 4, 1.0)
        elif %s:
            for step in epoch.pod.supersteps(3):
                step.overwrite(water)[:] = step.read(water)[:-2]
        else:
            epoch.overwrite(water)[:] = epoch.read(water)[:-2]
            epoch.put(pods, job.rank, job.shape[0] * (epoch.number - 1))
"""


def check(tmp_path, body, more=""):
    return try_script(tmp_path, f"check --shape 2x1 --rollbacks 1 {more}", body)


def test_a_flow_through_frozen_halos_fails_the_check(tmp_path):
    result = check(tmp_path, FLOW % "epoch.number == 1")
    assert result.status == 1, result
    assert "2x1 and 1x2 is array 'water' after superstep 1 of the job.\nIts halos" in result.stdout


def test_unless_it_is_meant(tmp_path):
    assert check(tmp_path, FLOW % "epoch.number == 1", "--one-shape").status == 0


def test_another_difference_is_only_named(tmp_path):
    result = check(tmp_path, FLOW % "False")
    assert result.status == 0 and "is array 'pods' after superstep 2 " in result.stdout, result


def test_the_river_example_passes():
    options = "--shape", "2x2", "--rollbacks", 2
    result = run(program("polder"), "check", *options, "--", program("example-river"), 4, 8, 3)
    assert result.status == 0 and "arrays are the same" in result.stdout, result
