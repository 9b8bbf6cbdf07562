"""Plays a fault schedule from outside the contender, with signals alone."""

import asyncio
import collections
import signal

from .record import Crash
from .schedule import PAUSE_S, Fault
from .team import Machine, Team, group_lives, signal_group

# Killing a process closes its connections, which a real crash would not. So a crashed machine
# stays frozen until well after its peers should have noticed the silence.
SILENCE_S = 4.0


class Injector:
    def __init__(self, team: Team) -> None:
        self._team = team
        self._holds: collections.Counter[int] = collections.Counter()  # by group; faults overlap

    async def play(self) -> None:
        """Cancelling this wakes the paused machines and kills the crashed ones."""
        async with asyncio.TaskGroup() as faults:
            for fault in self._team.run.schedule():
                await asyncio.sleep(fault.at_s - self._team.now_s())
                faults.create_task(self.strike(fault))

    async def strike(self, fault: Fault) -> None:
        machine = self._team.machine_in(fault.seat)
        if machine is None or machine.group in self._team.crashed:
            return
        self._holds[machine.group] += 1
        signal_group(machine.group, signal.SIGSTOP)
        await (self._pause if fault.kind == "pause" else self._crash)(machine)
        if fault.kind == "crash":
            await self._team.replace(machine)

    async def _pause(self, machine: Machine) -> None:
        self._team.record.pauses += 1
        try:
            await asyncio.sleep(PAUSE_S)
        finally:
            self._holds[machine.group] -= 1
            if not self._holds[machine.group]:
                signal_group(machine.group, signal.SIGCONT)

    async def _crash(self, machine: Machine) -> None:
        self._team.crashed.add(machine.group)
        self._team.record.crashes.append(Crash(self._team.now_s(), machine.pod))
        try:
            await asyncio.to_thread(self._team.wipe, machine)
            await asyncio.sleep(SILENCE_S)
        finally:
            signal_group(machine.group, signal.SIGKILL)
        while await asyncio.to_thread(group_lives, machine.group):
            await asyncio.sleep(0.05)
