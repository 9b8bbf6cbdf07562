"""Lines of JSON over TCP. They carry data (numbers, addresses, heartbeats) and never a command."""

import asyncio
import fcntl
import ipaddress
import json
import socket
from typing import Any, AsyncIterator, Awaitable, Callable

Message = dict[str, Any]
# Some networks forget an idle path, and take seconds to find it again.
KEEP_WARM_S = 10.0
_LONGEST_LINE_BYTES = 1 << 24
_SIOCGIFADDR = 0x8915


def encode(**message: Any) -> bytes:
    return json.dumps(message).encode() + b"\n"


class Link:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer

    def send(self, line: bytes) -> None:
        if not self._writer.is_closing():
            self._writer.write(line)

    async def messages(self) -> AsyncIterator[Message]:
        """Ends when the link closes or breaks."""
        try:
            async for line in self._reader:
                yield json.loads(line)
        except (OSError, ValueError):
            return

    async def beat(self, every_s: float) -> None:
        while True:
            self.send(encode())
            await asyncio.sleep(every_s)

    def close(self) -> None:
        self._writer.close()


async def connect(host: str, port: int) -> Link:
    """Tries until it is cancelled, since machines start in any order."""
    while True:
        try:
            return Link(*await asyncio.open_connection(host, port, limit=_LONGEST_LINE_BYTES))
        except OSError:
            await asyncio.sleep(0.05)


async def listen(
    hosts: tuple[str, ...], port: int, serve: Callable[[Link], Awaitable[None]]
) -> asyncio.Server:
    """Listens as the last of the hosts, on loopback alone if that is where all of them are."""

    async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await serve(Link(reader, writer))

    address = hosts[-1] if on_loopback(hosts) else "0.0.0.0"
    return await asyncio.start_server(
        accept, address, port, limit=_LONGEST_LINE_BYTES, backlog=2048
    )


def on_loopback(hosts: tuple[str, ...]) -> bool:
    return all(ipaddress.ip_address(socket.gethostbyname(host)).is_loopback for host in hosts)


def address_towards(host: str) -> str:
    """The IP address from which this machine reaches another."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect((host, 1))  # only picks a route, and sends nothing
        return str(probe.getsockname()[0])


def device_towards(host: str) -> str:
    """The network device by which this machine reaches another."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        own_address = socket.inet_aton(address_towards(host))
        for _, name in socket.if_nameindex():
            try:
                request = fcntl.ioctl(probe, _SIOCGIFADDR, name.encode().ljust(40, b"\0"))
            except OSError:  # the device has no address
                continue
            if request[20:24] == own_address:
                return name
    raise OSError(f"no network device leads to {host}")
