"""`polder run` with no flags about machines, inside an allocation of a real Slurm."""

import os

import pytest

from lab import HEAD, start_slurm
from local_cluster import program, wait_until


@pytest.fixture
def slurm(lab):
    return start_slurm(lab)


def test_a_failed_node_does_not_end_the_job(lab, slurm, start_job, ticker):
    salloc = [*lab.on(HEAD), "salloc", "--nodes=4", "--no-kill"]
    options = "--shape 2x4 --collect results"
    job = start_job(options, *ticker.command, directory=lab.work / "job", env=slurm, prefix=salloc)
    job.wait_for_superstep(2)
    status = job.wait_for(lambda status: all(pod["protected"] for pod in status["pods"]))
    assert {machine["host"] for machine in status["machines"]} == set(lab.names)

    root = next(machine["host"] for machine in status["machines"] if machine["root"])
    victim = next(host for host in lab.names if host != root)
    lab.power_off(victim)
    ask = ["env", f"SLURM_CONF={slurm['SLURM_CONF']}", "scontrol", "show", "node", victim]
    job.wait_for(lambda _: "State=DOWN" in lab.run(HEAD, *ask), "Slurm to notice")
    job.wait_for(lambda status: all(pod["rollbacks"] for pod in status["pods"]))
    assert ticker.finish(job) == ticker.LINES
    assert len(os.listdir(lab.work / "results/ranks")) == 8


def test_settings_for_the_users_own_steps_do_not_reach_ours(lab, slurm, start_job):
    """Some are known only to newer versions of Slurm, so the workers must not see any."""
    streams = "SRUN_INPUT SRUN_OUTPUT SRUN_ERROR SLURM_STDINMODE SLURM_STDOUTMODE".split()
    settings = {**dict.fromkeys(streams, "none"), "SLURM_EXACT": "1", "SLURM_LABELIO": "1"}
    unset = " && ".join(f'[ -z "${name}" ]' for name in settings)
    command = "sh", "-c", f'{unset} && exec "$@"', "-", program("chatter"), 3, 1, 1
    salloc = [*lab.on(HEAD), "salloc", "--nodes=3"]
    env = {**slurm, **settings}
    job = start_job("--shape 3", *command, directory=lab.work / "job", env=env, prefix=salloc)
    result = job.finish()
    assert (result.status, result.stdout) == (0, "0 x\n1 x\n2 x\n"), result.stderr


def test_a_batch_job_saves_when_warned_and_resumes_on_other_nodes(lab, slurm, ticker):
    def submit(nodes):
        script = lab.shared / "job.sh"
        script.write_text(
            "#!/bin/sh\n"
            "export SLURM_STDINMODE=none SLURM_UNBUFFEREDIO=1\n"  # meant for the user's own steps
            "export SLURM_EXACT=1 SLURM_EXCLUSIVE= SLURM_LABELIO=1 SRUN_INPUT=none SRUN_OUTPUT=x\n"
            f"exec {program('polder')} run --shape 3 --dir job -- {ticker.command[0]} "
            f"{ticker.command[1]}\n"
        )
        flags = ["--parsable", "--no-kill", f"--chdir={lab.shared}", f"--nodelist={nodes}"]
        return on_head("sbatch", *flags, "--nodes=3", "--ntasks-per-node=2", script).strip()

    def on_head(*command):
        return lab.run(HEAD, "env", f"SLURM_CONF={slurm['SLURM_CONF']}", *command)

    def output(number):
        path = lab.shared / f"slurm-{number}.out"
        return path.read_text() if path.exists() else ""

    def counted(number):
        return [line for line in output(number).splitlines() if line.isdigit()]

    first = submit("a,b,c")
    wait_until(lambda: len(counted(first)) > 2, "the job to run")
    on_head("scancel", "--batch", "--signal=USR1", first)
    wait_until(lambda: not on_head("squeue", "-h"), "the job to halt")
    assert "The same command resumes" in output(first)

    ticker.release()
    second = submit("b,c,d")
    wait_until(lambda: not on_head("squeue", "-h"), "the job to finish")
    assert counted(first) + counted(second) == ticker.LINES, output(second)
