"""A forecast that is saved as early as can be."""

import shutil
import signal

import pytest

from flood_files.test_daily_cycle import flood, scenario
from local_cluster import run, wait_until

FAR_OFF = 10**7


@pytest.mark.parametrize("is_set", [False, True])
def test_the_first_save_of_a_hot_start_needs_no_state(tmp_path, start_job, is_set):
    assert run(*flood(scenario(tmp_path, "monday", "duration = 100"))).digest
    key = f'initial_state="{tmp_path}/monday/state.zarr"'
    file = scenario(
        tmp_path, "tuesday", f"duration = {FAR_OFF}\n" + ("" if is_set else key), rain=1
    )
    command = flood(file, *(["--set", key] if is_set else []))
    (tmp_path / "tide.csv").write_text(f"0,0.5\n{FAR_OFF},0.6\n")

    gated = f'touch {tmp_path}/waits; until [ -e {tmp_path}/gate ]; do sleep 0.05; done; exec "$@"'
    command = "sh", "-c", gated, "sh", *command
    job = start_job("--shape 3", *command)
    wait_until((tmp_path / "waits").exists, "a worker")
    job.launcher.send_signal(signal.SIGTERM)
    (tmp_path / "gate").touch()
    assert job.finish().status == 75

    shutil.rmtree(tmp_path / "monday")
    saved = job.status()["job_save"]
    job = start_job("--shape 3", *command, directory=job.directory)
    job.wait_for(lambda now: now["resumed_from"] and now["superstep"] > saved + 50, "more steps")
