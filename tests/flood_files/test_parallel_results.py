"""Many workers write the results, and the files have the bytes that one process gives them."""

import glob
import time

import pytest

from local_cluster import PATIENCE_SECONDS, program, run

CLUSTER = "--shape 2x3 --local 6 --spares 1"
FORECAST = "--synthetic basin --cells 1100 --steps 150".split()


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): hash(path.read_bytes()) for path in files}


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    out = tmp_path_factory.mktemp("alone")
    assert run(program("polder-flood"), *FORECAST, "--out", out).digest
    return contents(out)


def test_workers_that_share_no_folder_leave_it_all_to_one(tmp_path, start_job, expected):
    in_own_folder = f'cd "$(mktemp -d -p {tmp_path} host-XXXX)" && exec "$@"'
    command = ["sh", "-c", in_own_folder, "sh", program("polder-flood"), *FORECAST, "--out", "out"]
    assert start_job(CLUSTER, *command).finish().digest
    found = [contents(folder) for folder in tmp_path.glob("host-*/out")]
    assert list(filter(None, found)) == [expected]


@pytest.mark.parametrize("rank", [0, 4])
@pytest.mark.parametrize(
    "sign", [".polder-*", ".polder-*/results.zarr/final_depth/?.?", "*.*[fvgr]"]
)
def test_a_machine_may_die_while_they_are_written(tmp_path, start_job, expected, sign, rank):
    out = tmp_path / "out"
    job = start_job(
        f"{CLUSTER} --save-every pod=1", program("polder-flood"), *FORECAST, "--out", out
    )

    def holder(status):
        return [m for m in status["machines"] if any(w["rank"] == rank for w in m["workers"])]

    [machine] = holder(job.wait_for(holder))
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (glob.glob(sign, root_dir=out) or (out / "map.png").exists()):
        assert time.monotonic() < deadline
        time.sleep(0.001)
    job.signal_machine(machine)
    assert job.finish().digest
    print(job.status()["pods"])
    assert contents(out) == expected
