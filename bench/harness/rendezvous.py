"""Keeps real machines in step: when each run starts, and that it is over.

Each machine says which run it is ready for, and what it saw of the one before. The last host
answers with a time of day. The first machine that sees a run end says so, which ends it for all.
"""

import asyncio
import collections
import dataclasses
import time
from typing import Any

from .record import Record
from .runs import UsageError
from .team import Site
from .wire import KEEP_WARM_S, Link, connect, encode, listen

FIRST_WAIT_S = 120.0
STRAGGLER_WAIT_S = 20.0
NOTICE_S = 0.2
# A larger fleet takes longer to start, and to hear the time.
FIRST_WAIT_S_PER_MACHINE = 0.08
NOTICE_S_PER_MACHINE = 0.002


class _Host:
    def __init__(self, machines: int, records: dict[int, Record]) -> None:
        self._machines = machines
        self._records = records
        self._links: list[Link] = []
        self._said: list[bytes] = []
        self._ready: collections.Counter[int] = collections.Counter()
        self._started: set[int] = set()

    async def serve(self, link: Link) -> None:
        self._links.append(link)
        link.send(b"".join(self._said))
        async for message in link.messages():
            if "over" in message:
                self._announce(encode(over=message["over"]))
            elif "ready" in message:
                self._records[message["ready"] - 1].absorb(message["saw"])
                self._count(message["ready"])
        self._links.remove(link)

    def _count(self, number: int) -> None:
        self._ready[number] += 1
        if self._ready[number] == 1:
            wait_s = STRAGGLER_WAIT_S + (0 if number else FIRST_WAIT_S_PER_MACHINE * self._machines)
            asyncio.get_running_loop().call_later(wait_s, self._start, number)
        if self._ready[number] >= (len(self._links) if number else self._machines):
            self._start(number)

    def _start(self, number: int) -> None:
        if number not in self._started:
            self._started.add(number)
            notice_s = NOTICE_S + NOTICE_S_PER_MACHINE * self._machines
            self._announce(encode(start=number, at=time.time() + notice_s))

    def _announce(self, line: bytes) -> None:
        if line not in self._said:
            self._said.append(line)
            for link in self._links:
                link.send(line)


class Rendezvous:
    def __init__(self, link: Link, records: dict[int, Record]) -> None:
        self.records = records  # on the last host: what all saw, by the run's number
        self._link = link
        self._beating = asyncio.create_task(link.beat(KEEP_WARM_S))
        self._starts: dict[int, asyncio.Future[float]] = collections.defaultdict(asyncio.Future)
        self._ends: dict[int, asyncio.Event] = collections.defaultdict(asyncio.Event)
        self._listening = asyncio.create_task(self._listen())
        self._telling: asyncio.Task[None] | None = None

    @classmethod
    async def join(cls, site: Site) -> "Rendezvous":
        records: dict[int, Record] = collections.defaultdict(Record)
        if site.coordinates:
            await listen(site.hosts, site.port, _Host(len(site.hosts), records).serve)
        try:
            link = await asyncio.wait_for(connect(site.hosts[-1], site.port), FIRST_WAIT_S)
            return cls(link, records)
        except TimeoutError:
            raise UsageError(f"{site.hosts[-1]} never answered; start this there too") from None

    async def start_of(self, number: int, saw: Record) -> float:
        """Waits for the other machines, and returns the time of day at which the run starts."""
        self._link.send(encode(ready=number, saw=dataclasses.asdict(saw)))
        start = self._starts[number]
        either: list[asyncio.Future[Any]] = [start, self._listening]
        await asyncio.wait(either, timeout=FIRST_WAIT_S, return_when=asyncio.FIRST_COMPLETED)
        if not start.done():
            raise UsageError("the last host has gone silent; its log may say why")
        return start.result()

    def ending(self, number: int) -> asyncio.Event:
        """Set when any machine sets it."""
        self._telling = asyncio.create_task(self._tell_end(number))
        return self._ends[number]

    async def _tell_end(self, number: int) -> None:
        await self._ends[number].wait()
        self._link.send(encode(over=number))

    async def _listen(self) -> None:
        async for message in self._link.messages():
            if "over" in message:
                self._ends[message["over"]].set()
            else:
                self._starts[message["start"]].set_result(message["at"])
