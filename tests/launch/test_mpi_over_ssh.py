"""An MPI program on hosts with disks of their own."""

from lab import HEAD, Ssh
from local_cluster import run
from mpi_programs import build_both, files_in, needs_image, rounds_in, run_mpich, wait_for_work

pytestmark = needs_image


def test_input_and_open_files_outlive_the_host_of_rank_0(lab, start_job, tmp_path):
    words = "libraries.cpp libraries.f90 -fopenmp -lgfortran".split()
    ours, theirs = build_both(lab.shared, "mpicxx", *words)
    numbers = run("seq", 9999).stdout
    (lab.shared / "input").write_text(numbers)
    (lab.work / "hosts").write_text("\n".join(lab.names))
    options = "--shape 3 --spares 1 --hosts hosts --collect results --save-every job=101"
    job = start_job(
        [*options.split(), "--env", "STOP_FILE", "--ssh", Ssh(lab).command],
        *["sh", "-c", 'mkdir -p results && cd results && exec "$0" 0', ours],
        directory=lab.work / "job",
        env={"STOP_FILE": str(lab.shared / "stop")},
        prefix=[*lab.on(HEAD), "sh", "-c", 'exec "$@" < "$0"', lab.shared / "input"],
    )
    machines = wait_for_work(job)["machines"]
    lab.power_off(next(one["id"] for one in machines if 0 in (w["rank"] for w in one["workers"])))
    job.wait_for(lambda status: status["pods"][0]["rollbacks"] > 0)
    wait_for_work(job)
    (lab.shared / "stop").touch()
    result = job.finish()
    assert result.status == 0, result.stderr
    rounds = rounds_in(result.stdout)
    expected = run_mpich(tmp_path / "theirs", 3, theirs, rounds, stdin=numbers)
    # That host printed, so its last lines may come twice.
    assert list(dict.fromkeys(result.stdout.splitlines())) == expected.splitlines()
    found = files_in(lab.work / "results")
    assert {name: found[name] for name in found if name[0] != "."} == files_in(tmp_path / "theirs")
