"""`polder run` with no flags about machines, inside an allocation of a real Slurm."""

import os
import signal
from pathlib import Path

import pytest

from lab import HEAD, process_with, stand_in_of, start_slurm
from local_cluster import program, wait_until
from scripted import PYTHON_ENV, script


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


@pytest.mark.parametrize(
    "more", ["--gpus=6 --cpus-per-gpu=1", "--gpus=6 --ntasks-per-gpu=1", "-n6 --gpus-per-task=1"]
)
def test_each_agent_gets_the_gpus_of_its_node(lab, slurm, start_job, more):
    has_both = '[ "$CUDA_VISIBLE_DEVICES" = 0,1 ] && exec "$@"'
    command = "sh", "-c", has_both, "-", program("chatter"), 3, 1, 1
    salloc = [*lab.on(HEAD), "salloc", "--nodes=3", *more.split()]
    job = start_job("--shape 3", *command, directory=lab.work / "job", env=slurm, prefix=salloc)
    result = job.finish()
    assert result.status == 0, result.stderr


class Batches:
    """Submits the manual's script, with the ticker."""

    def __init__(self, lab, slurm, ticker):
        self._lab, self._slurm = lab, slurm
        self._script = lab.shared / "job.sh"
        self._script.write_text(
            "#!/bin/sh\n"
            "export SLURM_STDINMODE=none SLURM_UNBUFFEREDIO=1\n"  # meant for the user's own steps
            "export SLURM_EXACT=1 SLURM_EXCLUSIVE= SLURM_LABELIO=1 SRUN_INPUT=none SRUN_OUTPUT=x\n"
            f"exec {program('polder')} run --shape 3 --dir job -- {ticker.command[0]} "
            f"{ticker.command[1]}\n"
        )

    def ask(self, *command):
        return self._lab.run(HEAD, "env", f"SLURM_CONF={self._slurm['SLURM_CONF']}", *command)

    def submit(self, nodes, *more):
        flags = ["--parsable", "--no-kill", f"--chdir={self._lab.shared}", f"--nodelist={nodes}"]
        flags += [f"--nodes={len(nodes.split(','))}", "--ntasks-per-node=2", *more]
        return self.ask("sbatch", *flags, self._script).strip()

    def output(self, number):
        path = self._lab.shared / f"slurm-{number}.out"
        return path.read_text() if path.exists() else ""

    def counted(self, number):
        return [line for line in self.output(number).splitlines() if line.isdigit()]


@pytest.fixture
def batches(lab, slurm, ticker):
    return Batches(lab, slurm, ticker)


@pytest.mark.parametrize("how", ["--batch --signal=USR1", ""], ids=["warned", "cancelled"])
def test_a_batch_job_saves_at_its_end_and_resumes_on_other_nodes(batches, ticker, how):
    first = batches.submit("a,b,c")
    wait_until(lambda: len(batches.counted(first)) > 2, "the job to run")
    batches.ask("scancel", *how.split(), first)
    wait_until(lambda: not batches.ask("squeue", "-h"), "the job to halt")
    assert "The same command resumes" in batches.output(first)

    ticker.release()
    second = batches.submit("b,c,d")
    wait_until(lambda: not batches.ask("squeue", "-h"), "the job to finish")
    assert batches.counted(first) + batches.counted(second) == ticker.LINES, batches.output(second)


@pytest.mark.parametrize(("mode", "restarts"), [("append", 1), ("truncate", 0)])
def test_an_allocation_that_has_lost_its_script_ends_with_the_job(
    lab, batches, ticker, mode, restarts
):
    first = batches.submit("a,b,c,d", f"--open-mode={mode}")
    wait_until(lambda: len(batches.counted(first)) > 10, "the job to run")
    lab.power_off("a")
    outputs = list(lab.shared.glob("job/disk*/output"))
    later = str(len(batches.counted(first)) + 30)
    wait_until(lambda: any(later in path.read_text().split() for path in outputs), "later lines")
    ticker.release()
    wait_until(lambda: batches.ask("squeue", "-ho%T") != "RUNNING\n", "the allocation to end")
    assert f"Restarts={restarts}" in batches.ask("scontrol", "show", "job", first)


def test_an_agent_keeps_its_step_when_its_connection_is_lost(
    lab, slurm, batches, start_job, ticker
):
    """Where Slurm tracks processes by control group, it kills those of a step that has ended."""

    def steps():
        return {int(step.split(".")[1]) for step in batches.ask("squeue", "-s", "-ho%i").split()}

    salloc = [*lab.on(HEAD), "salloc", "--nodes=3"]
    job = start_job(
        "--shape 3", *ticker.command, directory=lab.work / "job", env=slurm, prefix=salloc
    )
    status = job.wait_for_superstep(2)
    before = steps()
    victim = next(machine for machine in status["machines"] if not machine["root"])
    os.kill(process_with(job, "slurm-trunk"), signal.SIGKILL)
    os.kill(stand_in_of(job, victim), signal.SIGKILL)
    wait_until(lambda: max(steps()) > max(before), "another relay")
    status = job.wait_for_superstep(job.status()["superstep"] + 20)
    parent = lab.run(victim["host"], "ps", "-o", "ppid=", "-p", victim["pid"]).strip()
    assert lab.run(victim["host"], "ps", "-ww", "-o", "args=", "-p", parent).endswith(" relay\n")
    assert max(before) in steps()
    assert status["pods"][0]["rollbacks"] == 0
    assert ticker.finish(job) == ticker.LINES


def test_an_agent_behind_a_firewall_has_a_step_of_its_own_and_outlives_its_srun(
    lab, slurm, start_job, ticker
):
    lab.run("b", *"iptables -A INPUT -s 10.91.0.1 -p tcp --syn --dport 32768: -j DROP".split())
    salloc = [*lab.on(HEAD), "salloc", "--nodes=3"]
    job = start_job(
        "--shape 3", *ticker.command, directory=lab.work / "job", env=slurm, prefix=salloc
    )
    victim = next(m for m in job.wait_for_superstep(2)["machines"] if m["host"] == "b")
    stand_in = stand_in_of(job, victim)
    os.kill(int(Path(f"/proc/{stand_in}/task/{stand_in}/children").read_text()), signal.SIGKILL)
    status = job.wait_for_superstep(job.status()["superstep"] + 20)
    assert status["pods"][0]["rollbacks"] == 0
    assert ticker.finish(job) == ticker.LINES


def test_an_allocation_that_loses_its_script_at_the_jobs_end_ends_too(lab, batches):
    """The script's node has no agent and nothing is printed, so the job ends at once."""
    body = """
        import os, time
        for step in job.once():
            open(f"arrived-{job.rank}", "w").close()
            while not os.path.exists("gate"):
                time.sleep(0.01)
    """
    (lab.shared / "job.sh").write_text(
        f"#!/bin/sh\nexport SLURM_JOB_NODELIST=b,c,d PYTHONPATH={PYTHON_ENV['PYTHONPATH']}\n"
        f"exec {program('polder')} run --shape 3 --dir job -- "
        f"{' '.join(map(str, script(lab.shared, body)))}\n"
    )
    batches.submit("a,b,c,d")
    wait_until(lambda: len(list(lab.shared.glob("arrived-*"))) == 3, "the job to run")
    lab.power_off("a")
    (lab.shared / "gate").touch()
    wait_until(lambda: batches.ask("squeue", "-ho%T") != "RUNNING\n", "the allocation to end", 90)


def test_jobs_whose_numbers_lead_to_the_same_ports_share_their_nodes(lab, slurm, start_job):
    body = """
        import os, sys, time
        for step in job.once():
            open(f"{__file__}.{sys.argv[1]}", "w").close()
            while not os.path.exists(f"{__file__}.second"):
                time.sleep(0.05)
    """
    command = script(lab.shared, body)
    words = [program("polder"), "run --shape 3 --page off --dir", lab.shared / "first", "--"]
    first = " ".join(map(str, [*words, *command, "first"]))
    both = f'{first} & until [ -e {command[-1]}.first ]; do sleep 0.1; done; "$@" && wait $!'
    prefix = [*lab.on(HEAD), "salloc", "--nodes=3", "sh", "-c", both, "sh"]
    job = start_job(
        "--shape 3",
        *command,
        "second",
        directory=lab.shared / "second",
        env={**slurm, **PYTHON_ENV},
        prefix=prefix,
    )
    assert job.finish().status == 0, job.stderr
