"""Agents in the cluster form on one host, each with a loopback address of its own."""

import os
import random
import shutil
import signal

from local_cluster import program, run


class Agents:
    """Host number n is named hn. The first three are the --join hosts."""

    def __init__(self, start_job, folder, options, command):
        self._start_job, self._folder, self._command = start_job, folder, command
        self._network = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
        key = folder / "key"
        assert run(program("polder"), "keygen", key).status == 0
        join = ",".join(map(self._address, range(3)))
        self._options = f"{options} --join {join} --key {key} --page off"
        self.up = {}
        self.all = []
        self._silent = {}

    def _address(self, host):
        return f"{self._network}.{host + 1}"

    def start(self, hosts, **how):
        for host in hosts:
            options = f"{self._options} --name h{host} --address {self._address(host)}"
            directory = self._folder / f"h{host}"
            self.up[host] = self._start_job(options, *self._command, directory=directory, **how)
            self.all.append(self.up[host])

    def signal(self, host, number):
        os.killpg(self.up[host].launcher.pid, number)

    def vanish(self, hosts):
        """They fall silent until `reboot`, and their disks are lost."""
        for host in hosts:
            self.signal(host, signal.SIGSTOP)
        for host in hosts:
            self._silent[host] = self.up.pop(host)
            shutil.rmtree(self._silent[host].directory, ignore_errors=True)

    def reboot(self, hosts):
        for host in hosts:
            silent = self._silent.pop(host).launcher
            os.killpg(silent.pid, signal.SIGKILL)
            silent.wait()
        self.start(hosts)

    def own_entry(self, host):
        """What that host's status says of itself, or {}."""
        machines = (self.up[host].status() or {}).get("machines", [])
        return next((machine for machine in machines if machine["pid"]), {})

    @property
    def stdout(self):
        return "".join(agent.stdout for agent in self.all)
