"""Generated graphs of objects come through a resume with their values, order and identities."""

import os
import shutil
from pathlib import Path

SEEDS = os.environ.get("POLDER_GRAPH_SEEDS", "0, 80")


def test_generated_graphs_are_restored(stop_and_resume, tmp_path):
    shutil.copy(Path(__file__).parent / "object_graphs.py", tmp_path)
    body = f"""
        import os, time
        from object_graphs import advance, differences

        graphs = {{seed: [] for seed in range({SEEDS})[job.rank :: job.ranks]}}
        for stage in "ab":
            advance(graphs, stage)
        for step in job.once():
            advance(graphs, "c")
        for epoch in job.supersteps(2):
            advance(graphs, "df"[epoch.number])
            for step in job.once():
                advance(graphs, "eg"[epoch.number])
            for step in job.supersteps(2000 * epoch.number):
                if step.number == 0 and job.rank == 0:
                    step.print("holding")
                os.path.exists(GO) or time.sleep(0.05)
        for stage in "hi":
            advance(graphs, stage)
        job.print([*differences(graphs, "abcdefghi")][:3])
    """
    result = stop_and_resume(body)
    assert (result.status, result.stdout) == (0, "[]\n" * 2), result.stdout + result.stderr
