"""The MPI peers' stand-in for a job scheduler: it notices silence and orders a relaunch.

It also joins the launchers' address books. Unlike any part of Polder, it is spared all faults.
"""

import asyncio
import time

from .wire import Link, Message, encode

DEAD_AFTER_S = 0.7  # as in Polder
ABSENT_AFTER_S = 10.0  # a spare stands in for a machine that never comes
TICK_S = 0.02
# Sending every machine all the addresses holds up heartbeats, for longer in a larger fleet.
FENCE_S_PER_SEAT = 0.01


class Coordinator:
    def __init__(self, seats: int, expects_crashes: bool) -> None:
        self._expects_crashes = expects_crashes
        self._busy_until = 0.0
        self._seats: list[Link | None] = [None] * seats
        self._spares: list[Link] = []
        self._heard: dict[Link, float] = {}
        self._opened = time.monotonic()
        self._launches = 0
        self._fenced = 0
        self._addresses: dict[str, str] = {}

    async def serve(self, link: Link) -> None:
        async for message in link.messages():
            self._heard[link] = time.monotonic()
            if "seat" in message:
                self._welcome(link, message["seat"])
            elif message.get("fence") == self._launches - 1:
                self._fence(message)

    async def watch(self) -> None:
        while True:
            before = time.monotonic()
            await asyncio.sleep(TICK_S)
            if time.monotonic() - before > 5 * TICK_S:
                continue  # heartbeats may be waiting unread
            judges = self._expects_crashes and self._launches and before > self._busy_until
            for seat, link in enumerate(self._seats if judges else []):
                if link and time.monotonic() - self._heard[link] > DEAD_AFTER_S:
                    link.close()
                    self._seats[seat] = None
            self._refill()

    def _welcome(self, link: Link, seat: int | None) -> None:
        if seat is None or self._launches:
            self._spares.append(link)
            return
        self._seats[seat] = link
        if all(self._seats):
            self._launch()

    def _refill(self) -> None:
        waited = self._launches or time.monotonic() > self._opened + ABSENT_AFTER_S
        if waited and 0 < self._seats.count(None) <= len(self._spares):
            self._seats = [link or self._spares.pop(0) for link in self._seats]
            self._launch()

    def _launch(self) -> None:
        for seat, link in enumerate(self._seats):
            assert link
            link.send(encode(launch=self._launches, seat=seat))
        self._launches += 1
        self._fenced, self._addresses = 0, {}

    def _fence(self, message: Message) -> None:
        self._fenced += 1
        self._addresses |= message["addresses"]
        if self._fenced == len(self._seats):
            self._busy_until = time.monotonic() + FENCE_S_PER_SEAT * len(self._seats)
            line = encode(fenced=message["fence"], addresses=self._addresses)
            self._fenced, self._addresses = 0, {}
            for link in filter(None, self._seats):
                link.send(line)
