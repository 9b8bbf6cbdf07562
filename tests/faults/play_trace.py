"""Plays a record of machine faults against a forecast that nobody tends, and gives its goodput.

    cd tests && python3 -m faults.play_trace fault_trace.json -- --synthetic wet --steps 900000

The record is a list of events with `node_id`, `event_time` in days, `event_type` (`fault_start` or
`fault_end`) and `fault_type`. Each node stands for a random agent. A fault kills its agent, which
is started again at the fault's end. Some faults kill the agent's workers again and again instead.
"""

import argparse
import collections
import contextlib
import itertools
import json
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

from faults.agents import Agents
from local_cluster import Job, program, signal_processes


def schedule_of(events, seconds):
    """(time, event), with each gap cut to a day at most, and all of them scaled to `seconds`."""
    events = sorted(events, key=lambda event: event["event_time"])
    gaps = [min(b["event_time"] - a["event_time"], 1) for a, b in itertools.pairwise(events)]
    days = [0, *itertools.accumulate(gaps)]
    return [(day * seconds / days[-1], event) for day, event in zip(days, events)]


def workers_of(agent):
    children = Path(f"/proc/{agent.launcher.pid}/task").glob("*/children")
    for pid in [pid for path in children for pid in path.read_text().split()]:
        if Path(f"/proc/{pid}/comm").read_text().strip() != "etcd":
            yield int(pid)


class Player:
    def __init__(self, agents, hosts, sick_every):
        self._agents, self._hosts, self._sick_every = agents, hosts, sick_every
        self._open: collections.Counter[int] = collections.Counter()  # faults, by host
        self._sick = set()
        self.played: collections.Counter[str] = collections.Counter()

    def play(self, event):
        host = random.Random(event["node_id"]).randrange(self._hosts)
        if event["event_type"] == "fault_start":
            self._begin(host)
        elif self._open[host]:
            self._end(host)

    def _begin(self, host):
        self._open[host] += 1
        self.played["faults"] += 1
        self.played["most hosts away"] = max(self.played["most hosts away"], len(+self._open))
        if self._open[host] > 1:
            return
        if self.played["faults"] % self._sick_every == 0:
            self.played["sicknesses"] += 1
            self._sick.add(host)
        else:
            self.played["crashes"] += 1
            with contextlib.suppress(ProcessLookupError):
                self._agents.signal(host, signal.SIGKILL)
            self._agents.up.pop(host).launcher.wait()

    def _end(self, host):
        self._open[host] -= 1
        if not self._open[host]:
            self._sick.discard(host)
            self._agents.start({host} - set(self._agents.up))

    def kill_sick_workers(self):
        for host in self._sick:
            with contextlib.suppress(OSError):
                signal_processes(list(workers_of(self._agents.up[host])), signal.SIGKILL)


def forecast(arguments, name, schedule):
    """Returns its digest and its seconds."""
    folder = arguments.dir / name
    folder.mkdir(parents=True)
    machines = arguments.pods * arguments.pod_size
    options = f"--shape {arguments.pods}x{arguments.pod_size} --machines {machines}"
    with contextlib.ExitStack() as jobs:

        def start_job(options, *command, directory):
            return jobs.enter_context(contextlib.closing(Job(directory, options.split(), command)))

        command = [program("polder-flood"), *arguments.flood]
        agents = Agents(start_job, folder, f"{options} {arguments.flags}", command)
        player = Player(agents, machines + arguments.spares, arguments.sick_every)
        began = time.monotonic()
        agents.start(range(machines + arguments.spares))
        agents.up[0].wait_for_superstep(1)
        playing, events = time.monotonic(), collections.deque(schedule)
        while 0 not in (ends := [agent.launcher.poll() for agent in agents.up.values()]):
            assert None in ends, f"every agent has given up: see {folder}"
            while events and events[0][0] <= time.monotonic() - playing:
                player.play(events.popleft()[1])
            player.kill_sick_workers()
            time.sleep(0.1)
        seconds = time.monotonic() - began
        print(f"{name}: {seconds:.0f} s, {dict(player.played)}, {len(events)} events left over")
        unplayed = [event for _, event in events if event["event_type"] == "fault_start"]
        assert not unplayed, "the forecast ended before the last fault: give it more steps"
        return {line for line in agents.stdout.splitlines() if line.startswith("digest")}, seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    parser.add_argument("flood", nargs="+", help="the arguments of polder-flood")
    parser.add_argument("--pods", type=int, default=10)
    parser.add_argument("--pod-size", type=int, default=10)
    parser.add_argument("--spares", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=3600, help="that the whole record takes")
    parser.add_argument("--sick-every", type=int, default=10, help="one in so many faults")
    parser.add_argument("--flags", default="--resume-attempts 1000", help="of polder run")
    parser.add_argument("--dir", type=Path, help="keeps the agents' folders and messages")
    arguments = parser.parse_args()
    schedule = schedule_of(json.loads(arguments.trace.read_text()), arguments.seconds)
    with tempfile.TemporaryDirectory() as scratch:
        arguments.dir = arguments.dir or Path(scratch)
        calm, calm_seconds = forecast(arguments, "calm", [])
        rough, rough_seconds = forecast(arguments, "rough", schedule)
    print(f"goodput {calm_seconds / rough_seconds:.0%}, calm {calm}, rough {rough}")
    return 0 if calm and calm == rough else 1


if __name__ == "__main__":
    sys.exit(main())
