"""A private network of hosts that can be cut. Nothing in it can reach the real one."""

import contextlib
import os
import subprocess

from local_cluster import wait_until


class Namespace:
    """Lives as long as one process, which ends with the test even if that is killed."""

    def __init__(self):
        self._holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        self.pid = self._holder.pid
        ours = os.readlink("/proc/self/ns/net")

        def is_made():
            assert self._holder.poll() is None, "cannot make a network namespace"
            return os.readlink(f"/proc/{self.pid}/ns/net") != ours

        wait_until(is_made, "a network namespace")
        self.prefix = ["nsenter", "--target", str(self.pid), "--net"]

    def feed(self, command, *lines):
        subprocess.run([*self.prefix, *command], input="\n".join(lines), text=True, check=True)

    def ip(self, *commands):
        self.feed(["ip", "-batch", "-"], *commands, "")

    def nft(self, *commands):
        self.feed(["nft", "-f", "-"], *commands, "")

    def close(self):
        self._holder.communicate()


class Host(Namespace):
    def __init__(self, switch, number):
        super().__init__()
        self.address = f"10.91.0.{number}"
        switch.ip(
            f"link add name port{number} type veth peer name eth0 netns {self.pid}",
            f"link set dev port{number} master switch up",
        )
        self.ip(f"addr add {self.address}/24 dev eth0", "link set dev eth0 up", "link set lo up")
        self.nft(
            "add table ip cuts",
            "add chain ip cuts input { type filter hook input priority 0; }",
        )


class Network(contextlib.ExitStack):
    def __init__(self):
        super().__init__()
        self._switch = self.enter_context(contextlib.closing(Namespace()))
        self._switch.ip("link add name switch type bridge", "link set dev switch up")
        self._hosts = []

    def add_hosts(self, count):
        for _ in range(count):
            host = Host(self._switch, len(self._hosts) + 1)
            self._hosts.append(self.enter_context(contextlib.closing(host)))
        return self._hosts[-count:]

    def drop(self, senders, receivers, which=""):
        """Loses packets in this one direction, without a word to either end. `which` is for nft."""
        addresses = ", ".join(host.address for host in senders)
        for host in receivers:
            host.nft(f"add rule ip cuts input ip saddr {{ {addresses} }} {which} drop")

    def cut(self, side, other_side, which=""):
        self.drop(side, other_side, which)
        self.drop(other_side, side, which)

    def heal(self):
        for host in self._hosts:
            host.nft("flush chain ip cuts input")
