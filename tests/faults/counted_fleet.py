"""Many agents in one private network namespace, whose firewall counts who dials whom.

Each agent has one core, an address, and a group id by which the firewall knows its connections.
The join hosts, which keep the store, are the first three machines. They share one core.
"""

import json
import os
import signal
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

from faults.namespaces import Namespace
from local_cluster import program, run, wait_until

FIRST_GROUP = 20000
FIRST_PORT = 2000
PORTS_PER_AGENT = 4
ETCD_CLIENTS, ETCD_PEERS = 2, 3  # among an agent's ports
JOIN_HOSTS = range(3)

# The first packets between two machines are lost, as in a large virtual network.
RULES = """table ip fleet {{
  set dialled {{ typeof meta skgid . tcp dport; flags dynamic; size 4000000; }}
  set known {{ typeof meta skgid . ip daddr; flags dynamic; size 4000000; }}
  set waking {{ typeof meta skgid . ip daddr; flags dynamic, timeout; timeout {cold_ms}ms;
                size 4000000; }}
  set sent {{ typeof meta skgid; flags dynamic; size 65535; }}
  chain out {{
    type filter hook output priority 0;
    tcp flags psh update @sent {{ meta skgid counter }}
    tcp dport < 32768 add @dialled {{ meta skgid . tcp dport }}
    tcp flags != syn accept
    meta skgid . ip daddr != @known add @waking {{ meta skgid . ip daddr }}
    add @known {{ meta skgid . ip daddr }}
    meta skgid . ip daddr @waking drop
  }}
}}"""


def host(number):
    return f"10.9.{100 + number // 100}.{100 + number % 100}"


def port(number):
    return FIRST_PORT + PORTS_PER_AGENT * number


def address(number):
    return f"{host(number)}:{port(number)}"


class CountedFleet(Namespace):
    def __init__(self, start_job, folder, pods, pod_size, cold_ms):
        super().__init__()
        self.machines = pods * pod_size
        self.numbers = range(self.machines + pods)
        self.agents = {}
        self._started = 0.0
        self._frozen = set()
        self._start_job, self._folder = start_job, folder
        self._options = (
            f"--shape {pods}x{pod_size} --machines {self.machines} --key {folder}/key --page off"
            f" --join {','.join(map(address, JOIN_HOSTS))} --peers {folder}/peers"
        )
        assert run(program("polder"), "keygen", folder / "key").status == 0
        (folder / "peers").write_text("".join(f"{address(n)}\n" for n in self.numbers))
        self.ip("link set lo up", "route add local 10.9.0.0/16 dev lo")
        own = ", ".join(f"{FIRST_GROUP + n} . {host(n)}" for n in self.numbers)
        self.nft(RULES.format(cold_ms=cold_ms), f"add element ip fleet known {{ {own} }}")

    def start(self, numbers, options, command):
        self._started = time.time()
        first, *others = sorted(os.sched_getaffinity(0))
        for number in numbers:
            core = others[number % len(others)] if others and number not in JOIN_HOSTS else first
            self.agents[number] = self._start_job(
                f"{self._options} {options} --address {host(number)} --port {port(number)}"
                f" --name m{number} {'--standby' * (number >= self.machines)}",
                *command,
                directory=self._folder / f"m{number}",
                prefix=[
                    *self.prefix,
                    *f"setpriv --regid {FIRST_GROUP + number} --clear-groups".split(),
                    *("taskset", "-c", str(core)),
                ],
            )

    def root(self, view=0):
        """In that view of pod 0, in the run that was started last."""

        def leads(agent):
            events = (one for one in agent.events() if one["time"] >= self._started)
            return any(e["kind"] == "view" and (e["pod"], e["view"]) == (0, view) for e in events)

        return wait_until(lambda: next(filter(leads, self.agents.values()), None), "a root")

    def freeze(self, number):
        os.killpg(self.agents[number].launcher.pid, signal.SIGSTOP)
        self._frozen.add(number)

    def number_of(self, agent):
        return next(number for number, one in self.agents.items() if one is agent)

    def _elements(self, name):
        listing = subprocess.check_output([*self.prefix, *"nft -j list set ip fleet".split(), name])
        return json.loads(listing)["nftables"][1]["set"].get("elem", [])

    def dialled(self, *services):
        """The callers and the other machines, of all connections that have carried something."""
        pairs = set()
        for element in self._elements("dialled"):
            group, number = element["concat"]
            called, service = divmod(number - FIRST_PORT, PORTS_PER_AGENT)
            if service in services and called != group - FIRST_GROUP:
                pairs.add((group - FIRST_GROUP, called))
        return pairs

    def peers(self):
        """A frozen machine has none, but it counts among those of its callers."""
        peers = defaultdict(set)
        for caller, called in self.dialled(*range(PORTS_PER_AGENT)):
            peers[caller].add(called)
            peers[called].add(caller)
        for number in self._frozen:
            peers[number].clear()
        return peers

    def messages(self):
        """How many writes to sockets each machine has made."""
        counted = (element["elem"] for element in self._elements("sent"))
        return Counter({one["val"] - FIRST_GROUP: one["counter"]["packets"] for one in counted})

    def forget(self):
        self.nft("flush set ip fleet dialled", "flush set ip fleet sent")

    def processor_seconds(self, number):
        """Of a machine's agent and its member of the store, so far."""
        own = [self.agents[number].launcher.pid]
        for children in Path(f"/proc/{own[0]}/task").glob("*/children"):
            own += [
                int(pid)
                for pid in children.read_text().split()
                if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"
            ]
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in own)  # as clock_getcpuclockid
