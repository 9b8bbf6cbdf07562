"""One machine of an MPI peer. It starts ranks from its own command line whenever the coordinator
gives it a seat, and shares their process group, so that its heartbeats stop when they freeze."""

import argparse
import asyncio
import os
import socket
from pathlib import Path

from .pmi import PmiServer
from .wire import Link, connect, encode

FIRST_PORT, PORTS = 12000, 4000
# Halos must leave without a handshake, or they would not travel while the interior is stepped.
EAGER_BYTES = 1 << 20


def library_settings(arguments: argparse.Namespace, launch: int) -> dict[str, str]:
    """TCP between machines, and shared memory inside one. Each library ignores the other's part."""
    scratch = arguments.disk / f"launch-{launch}"
    scratch.mkdir()
    # UCX would see that machines on loopback share a host, and use memory between them too.
    apart = arguments.device != "lo" or arguments.machines == 1
    open_mpi = {
        "pml": "ob1",
        "btl": "self,vader,tcp",
        "osc": "pt2pt",  # the one-sided calls that work over TCP
        "btl_tcp_if_include": arguments.device,
        "oob_tcp_if_include": arguments.device,
        "btl_tcp_port_min_v4": FIRST_PORT,
        "btl_tcp_port_range_v4": PORTS,
        "btl_tcp_eager_limit": EAGER_BYTES,
        "btl_tcp_rndv_eager_limit": EAGER_BYTES,
        "btl_tcp_max_send_size": EAGER_BYTES,
        "mpi_yield_when_idle": 1,
        "btl_vader_backing_directory": scratch,
        "orte_tmpdir_base": scratch,
    }
    return {f"OMPI_MCA_{name}": str(value) for name, value in open_mpi.items()} | {
        # Open MPI speaks PMI-1 only through its plugin for Flux, which loads a client library.
        "FLUX_JOB_ID": str(launch + 1),
        "FLUX_PMI_LIBRARY_PATH": str(Path(arguments.program[0]).with_name("libpmi-client.so")),
        "UCX_TLS": "tcp,self,sm" if apart else "tcp,self",
        "UCX_RNDV_THRESH": str(EAGER_BYTES),
        "UCX_NET_DEVICES": arguments.device,
        "UCX_TCP_PORT_RANGE": f"{FIRST_PORT}-{FIRST_PORT + PORTS - 1}",
    }


class Launch:
    """This machine's ranks, from one start until the next."""

    def __init__(self, arguments: argparse.Namespace, link: Link, number: int, seat: int) -> None:
        self.pmi = PmiServer(
            arguments.machines,
            arguments.ranks,
            lambda addresses: link.send(encode(fence=number, addresses=addresses)),
        )
        self._arguments = arguments
        self._environment = (
            library_settings(arguments, number)
            | dict(os.environ)
            | {
                "PMI_SIZE": str(arguments.machines * arguments.ranks),
                "PMI_CLIQUE_SIZE": str(arguments.ranks),
                "CHECKPOINT_FOLDER": str(arguments.disk),
                "LAUNCH_NUMBER": str(number),
            }
        )
        ranks = range(seat * arguments.ranks, (seat + 1) * arguments.ranks)
        self._ranks = [asyncio.create_task(self._run(rank)) for rank in ranks]

    async def stop(self) -> None:
        for rank in self._ranks:
            rank.cancel()
        await asyncio.wait(self._ranks)

    async def _run(self, rank: int) -> None:
        ours, theirs = socket.socketpair()
        with theirs:
            process = await asyncio.create_subprocess_exec(
                *self._arguments.program,
                pass_fds=[theirs.fileno()],
                env=self._environment | {"PMI_FD": str(theirs.fileno()), "PMI_RANK": str(rank)},
            )
        serving = asyncio.create_task(self.pmi.serve(ours))
        try:
            if status := await process.wait():
                # A rank also fails when a relaunch has already killed its peers elsewhere.
                await asyncio.sleep(1)
                print(f"failed rank {rank} exited with status {status}", flush=True)
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
            serving.cancel()


async def serve(arguments: argparse.Namespace) -> None:
    link = await connect(arguments.host, arguments.port)
    link.send(encode(seat=arguments.seat))
    beating = asyncio.create_task(link.beat(arguments.heartbeat))
    launch = None
    async for message in link.messages():
        if "launch" in message:
            print(f"seated {message['seat']}", flush=True)
            if launch:
                await launch.stop()
            launch = Launch(arguments, link, int(message["launch"]), int(message["seat"]))
        elif launch:
            launch.pmi.release(message["addresses"])
    beating.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="of the coordinator")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--device", required=True)
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--ranks", type=int, required=True, help="on each machine")
    parser.add_argument("--disk", type=Path, required=True)
    parser.add_argument("--seat", type=int, help="a machine without one is a spare")
    parser.add_argument("--heartbeat", type=float, required=True, help="in seconds")
    parser.add_argument("program", nargs="+")
    asyncio.run(serve(parser.parse_args()))
    print("the coordinator has gone, or has given this machine up for dead", flush=True)
