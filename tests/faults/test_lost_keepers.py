"""Whichever machines keep the control store, or have founded it, the job outlives them."""

import contextlib
import signal
import socket
import time

from faults.agents import Agents
from faults.mixer import Mixer
from local_cluster import wait_until


def own_entry(status):
    return next((machine for machine in status["machines"] if machine["pid"]), {})


class Fleet(Agents):
    """Pods of three with no spares. The cut-off time is far beyond the tests' patience."""

    def __init__(self, start_job, folder, pods, options=""):
        self.mixer = Mixer(folder / "mixer", f"{pods}x3")
        options += f" --shape {pods}x3 --machines {3 * pods} --cut-off-after 1000"
        super().__init__(start_job, folder, options + " --save-every job=10", self.mixer.command)
        self.start(range(3 * pods))
        seated = self.wait_until_protected(self.up)
        self.pods = [[host for host in seated if seated[host] == pod] for pod in range(pods)]
        self.wait_until_protected(self.pods[0], as_keepers=True)

    def wait_until_protected(self, hosts, as_keepers=False):
        """Returns their pods."""

        def is_protected(status):
            own = own_entry(status)
            pods = [pod for pod in status["pods"] if pod["id"] == own.get("pod")]
            return pods and pods[0]["protected"] and status["saved"] and own["keeper"] >= as_keepers

        return {host: own_entry(self.up[host].wait_for(is_protected))["pod"] for host in hosts}

    def wait_for_spares(self, hosts):
        for host in hosts:
            self.up[host].wait_for(lambda status: status["saved"], "word of the job")

    def keepers(self):
        return [host for host in self.up if self.own_entry(host).get("keeper")]

    def take_etcds_port(self, host):
        return socket.create_server((self._address(host), 7403))

    def lose(self, host):
        """Returns as soon as the store has a view without it."""
        self.vanish([host])

        def has_seen_it(agent):
            return any(f"h{host}" == one["text"].removeprefix("lost ") for one in agent.events())

        wait_until(lambda: any(map(has_seen_it, self.up.values())), "a new view")

    def wait_for_a_resume(self, witness):
        self.up[witness].wait_for(lambda now: now["superstep"] > (now["resumed_from"] or 1e9))

    def finish(self):
        self.mixer.release(max(agent.status()["superstep"] for agent in self.up.values()), 50)
        assert [agent.finish().status for agent in self.up.values()] == [0] * len(self.up)
        assert set(self.stdout.splitlines()) == set(self.mixer.calm_output().splitlines())


def test_a_second_keeper_dies_before_the_first_is_replaced(start_job, tmp_path, record_figure):
    fleet = Fleet(start_job, tmp_path, 2, "--resume-attempts 9")
    (_, first, second), (witness, *_) = fleet.pods
    with contextlib.ExitStack() as ports:
        for host in fleet.pods[1]:
            ports.enter_context(fleet.take_etcds_port(host))
        fleet.lose(first)
        fleet.vanish([second])
    began = time.monotonic()
    fleet.wait_for_a_resume(witness)
    record_figure("seconds until it steps again", time.monotonic() - began)
    fleet.finish()


def test_a_pod_beyond_the_first_three_keeps_the_store(start_job, tmp_path):
    fleet = Fleet(start_job, tmp_path, 4)
    pods = fleet.pods
    for pod, heirs in zip(pods, pods[1:]):
        fleet.lose(pod[0])
        fleet.wait_until_protected(heirs, as_keepers=True)
    fleet.vanish([pod[1] for pod in pods])
    fleet.start(range(12, 19))
    fleet.wait_for_spares(range(12, 19))
    fleet.finish()


def test_machines_that_have_all_come_later_resume_without_join_hosts(start_job, tmp_path):
    fleet = Fleet(start_job, tmp_path, 1, "--resume-attempts 9")
    fleet.start(range(3, 6))
    fleet.wait_for_spares(range(3, 6))
    for host in range(3):
        fleet.lose(host)
        wait_until(lambda: len(fleet.keepers()) == 3, "a new keeper")
        fleet.wait_until_protected(fleet.keepers())
    for host in (4, 5):
        fleet.signal(host, signal.SIGSTOP)
    wait_until(lambda: "Resuming" in fleet.up[3].stderr, "a halt")
    for host in (4, 5):
        fleet.up[host].kill()
    fleet.start((4, 5))
    fleet.wait_for_a_resume(3)
    fleet.finish()
