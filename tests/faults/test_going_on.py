"""With --resume-attempts, the agents that are left go on after a loss beyond promise 1."""

import signal
import time

import pytest

from faults.agents import Agents
from faults.mixer import Mixer

# Far beyond the tests' patience, so none of them can pass by waiting it out.
OPTIONS = "--shape 3x3 --machines 9 --resume-attempts 9 --cut-off-after 1000 --save-every job=10"


class Fleet(Agents):
    def __init__(self, start_job, folder):
        self.mixer = Mixer(folder / "mixer", "3x3")
        super().__init__(start_job, folder, OPTIONS, self.mixer.command)
        self.start(range(9))
        self.saved = self.wait_for_a_job_save(0, after=0)

    def wait_for_a_job_save(self, host, after, machines=9):
        def is_saved(status):
            seated = [machine for machine in status["machines"] if machine["pod"] is not None]
            is_whole = len(seated) == machines and all(pod["protected"] for pod in status["pods"])
            return status["state"] == "running" and is_whole and status["saved"] > after

        self.status = self.up[host].wait_for(is_saved, f"a job save on {machines} machines")
        return self.status["saved"]

    def pod(self, number):
        return [int(m["id"][1:]) for m in self.status["machines"] if m["pod"] == number]

    def finish(self):
        self.mixer.release(max(agent.status()["superstep"] for agent in self.up.values()))
        assert [agent.finish().status for agent in self.up.values()] == [0] * len(self.up)
        assert set(self.stdout.splitlines()) == set(self.mixer.calm_output().splitlines())


@pytest.mark.parametrize("pod, count", [(1, 2), (2, 3)], ids=["neighbours", "a pod"])
def test_too_few_machines_go_on_and_take_others_back(
    start_job, tmp_path, record_figure, pod, count
):
    fleet = Fleet(start_job, tmp_path)
    lost, witness = fleet.pod(pod)[:count], fleet.pod((pod + 1) % 3)[0]
    fleet.vanish(lost)
    began = time.monotonic()
    fleet.up[witness].wait_for(lambda now: now["superstep"] > (now["resumed_from"] or 1e9))
    record_figure("seconds until it steps again", time.monotonic() - began)
    saved = fleet.wait_for_a_job_save(witness, fleet.saved + 20, machines=9 - count)
    fleet.reboot(lost)
    fleet.wait_for_a_job_save(witness, saved)
    fleet.finish()


def test_a_pod_that_wakes_after_the_rest_went_on_joins_them(start_job, tmp_path):
    fleet = Fleet(start_job, tmp_path)
    asleep = fleet.pod(1)
    for host in asleep:
        fleet.signal(host, signal.SIGSTOP)
    saved = fleet.wait_for_a_job_save(0, fleet.saved + 20, machines=6)
    for host in asleep:
        fleet.signal(host, signal.SIGCONT)
    fleet.wait_for_a_job_save(0, saved)
    fleet.finish()
