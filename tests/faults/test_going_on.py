"""With --resume-attempts, the agents that are left go on after a loss beyond promise 1."""

import signal
import time

import pytest

from faults.agents import Agents
from faults.mixer import Mixer
from local_cluster import wait_until

# Far beyond the tests' patience, so none of them can pass by waiting it out.
CUT_OFF = 1000
OPTIONS = "--resume-attempts 9 --save-every job=10"


class Fleet(Agents):
    def __init__(self, start_job, folder, pods=3, options="", cut_off=CUT_OFF):
        self.mixer = Mixer(folder / "mixer", f"{pods}x3")
        options += f" --shape {pods}x3 --machines {3 * pods} --cut-off-after {cut_off} {OPTIONS}"
        super().__init__(start_job, folder, options, self.mixer.command)
        self.start(range(3 * pods))
        self.wait_until_seated(self.up)

    def newest_save(self):
        return max((agent.status() or {}).get("saved", 0) for agent in self.up.values())

    def wait_until_seated(self, hosts, has_resumed=False, after=0):
        """In protected pods, with a job save after that superstep."""

        def is_seated(host):
            status, pod = self.up[host].status(), self.own_entry(host).get("pod")
            assert self.up[host].launcher.poll() is None, self.up[host].stderr
            if not status or status["state"] != "running" or status["saved"] <= after:
                return False
            is_protected = any(one["protected"] for one in status["pods"] if one["id"] == pod)
            return is_protected and (status["resumed_from"] or not has_resumed)

        wait_until(lambda: all(map(is_seated, hosts)), "seats for all")

    def pod(self, number):
        return [host for host in self.up if self.own_entry(host).get("pod") == number]

    def holders_of(self, seat):
        """The hosts whose disks have its job saves."""
        pattern = f"saves/*-seat-{seat}"
        hosts = [host for host, agent in self.up.items() if any(agent.directory.glob(pattern))]
        assert len(hosts) == 3
        return hosts

    def finish(self):
        self.mixer.release(max(agent.status()["superstep"] for agent in self.up.values()))
        assert [agent.finish().status for agent in self.up.values()] == [0] * len(self.up)
        assert set(self.stdout.splitlines()) == set(self.mixer.calm_output().splitlines())


def lose_and_regain(fleet, lost, witness, record_figure):
    saved = fleet.newest_save()
    fleet.vanish(lost)
    began = time.monotonic()
    fleet.up[witness].wait_for(lambda now: now["superstep"] > (now["resumed_from"] or 1e9))
    record_figure("seconds until it steps again", time.monotonic() - began)
    fleet.wait_until_seated(fleet.up, has_resumed=True, after=saved + 20)
    saved = fleet.newest_save()
    fleet.reboot(lost)
    fleet.wait_until_seated(fleet.up, has_resumed=True, after=saved)
    fleet.finish()


@pytest.mark.parametrize(
    "pod, count", [(1, 2), (2, 3), (0, 3)], ids=["neighbours", "a pod", "the keepers' pod"]
)
def test_too_few_machines_go_on_and_take_others_back(
    start_job, tmp_path, record_figure, pod, count
):
    fleet = Fleet(start_job, tmp_path)
    lose_and_regain(fleet, fleet.pod(pod)[:count], fleet.pod((pod + 1) % 3)[0], record_figure)


def test_an_archive_covers_a_quarter_that_takes_every_copy(start_job, tmp_path, record_figure):
    archive = tmp_path / "archive"
    fleet = Fleet(start_job, tmp_path, 4, f"--archive {archive}")
    lose_and_regain(fleet, fleet.holders_of(seat=4), fleet.pod(0)[0], record_figure)


def test_without_an_archive_that_loss_is_named(start_job, tmp_path):
    fleet = Fleet(start_job, tmp_path, 4, cut_off=5)
    witness = fleet.up[fleet.pod(0)[0]]
    fleet.vanish(fleet.holders_of(seat=4))
    wait_until(lambda: "(seat 4) are on none of these disks" in witness.stderr, "the loss is named")
    assert not any((agent.status() or {}).get("resumed_from") for agent in fleet.up.values())


def test_a_pod_that_wakes_after_the_rest_went_on_joins_them(start_job, tmp_path):
    fleet = Fleet(start_job, tmp_path)
    asleep, saved = fleet.pod(1), fleet.newest_save()
    for host in asleep:
        fleet.signal(host, signal.SIGSTOP)
    fleet.wait_until_seated(set(fleet.up) - set(asleep), has_resumed=True, after=saved + 20)
    saved = fleet.newest_save()
    for host in asleep:
        fleet.signal(host, signal.SIGCONT)
    fleet.wait_until_seated(fleet.up, has_resumed=True, after=saved)
    fleet.finish()
