"""With --resume-attempts, the agents that are left go on after a loss beyond promise 1."""

import signal
import time

import pytest

from faults.agents import Agents
from faults.mixer import Mixer
from local_cluster import wait_until

# Far beyond the tests' patience, so none of them can pass by waiting it out.
OPTIONS = "--shape 3x3 --machines 9 --resume-attempts 9 --cut-off-after 1000 --save-every job=10"


class Fleet(Agents):
    def __init__(self, start_job, folder):
        self.mixer = Mixer(folder / "mixer", "3x3")
        super().__init__(start_job, folder, OPTIONS, self.mixer.command)
        self.start(range(9))
        self.wait_until_seated(self.up)

    def wait_until_seated(self, hosts, has_resumed=False):
        """In protected pods, with a job save."""

        def is_seated(host):
            status, pod = self.up[host].status(), self.own_entry(host).get("pod")
            assert self.up[host].launcher.poll() is None, self.up[host].stderr
            if not status or status["state"] != "running" or not status["saved"]:
                return False
            is_protected = any(one["protected"] for one in status["pods"] if one["id"] == pod)
            return is_protected and (status["resumed_from"] or not has_resumed)

        wait_until(lambda: all(map(is_seated, hosts)), "seats for all")

    def pod(self, number):
        return [host for host in self.up if self.own_entry(host).get("pod") == number]

    def finish(self):
        self.mixer.release(max(agent.status()["superstep"] for agent in self.up.values()))
        assert [agent.finish().status for agent in self.up.values()] == [0] * len(self.up)
        assert set(self.stdout.splitlines()) == set(self.mixer.calm_output().splitlines())


@pytest.mark.parametrize("pod, count", [(1, 2), (0, 3)], ids=["neighbours", "the keepers' pod"])
def test_too_few_machines_go_on_and_take_others_back(
    start_job, tmp_path, record_figure, pod, count
):
    fleet = Fleet(start_job, tmp_path)
    lost, witness = fleet.pod(pod)[:count], fleet.pod(2)[0]
    fleet.vanish(lost)
    began = time.monotonic()
    fleet.up[witness].wait_for(lambda now: now["superstep"] > (now["resumed_from"] or 1e9))
    record_figure("seconds until it steps again", time.monotonic() - began)
    fleet.wait_until_seated(fleet.up, has_resumed=True)
    fleet.reboot(lost)
    fleet.wait_until_seated(fleet.up, has_resumed=True)
    fleet.finish()


def test_a_pod_that_wakes_after_the_rest_went_on_joins_them(start_job, tmp_path):
    fleet = Fleet(start_job, tmp_path)
    asleep = fleet.pod(1)
    for host in asleep:
        fleet.signal(host, signal.SIGSTOP)
    fleet.wait_until_seated(set(fleet.up) - set(asleep), has_resumed=True)
    for host in asleep:
        fleet.signal(host, signal.SIGCONT)
    fleet.wait_until_seated(fleet.up, has_resumed=True)
    fleet.finish()
