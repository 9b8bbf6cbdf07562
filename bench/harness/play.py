"""Plays runs one after another, and leaves a record of each in the output folder."""

import asyncio
import contextlib
import dataclasses
import json
import tempfile
import time
from pathlib import Path

from . import network
from .injector import Injector
from .mpi_team import MpiTeam
from .polder_team import PolderTeam
from .record import Record
from .rendezvous import FIRST_WAIT_S, Rendezvous
from .runs import Run, UsageError
from .team import Site

RECORD_FILE = "record.json"


def _shapes(run: Run, site: Site) -> bool:
    return site.index is None and network.is_shaped(run)


def check(runs: list[Run], site: Site) -> None:
    """Finds what would spoil a later run before the first one starts."""
    for run in runs:
        tools = ["polder"] * run.is_polder + [network.DELAY_LINE] * _shapes(run, site)
        for name in tools + run.program()[:1]:
            if not (site.programs / name).exists():
                raise UsageError(f"{site.programs / name} is missing; build it, or give --programs")
        if site.index is not None and run.round_trip_us:
            raise UsageError("round_trip_us is for `polder-bench local`; leave it out")
        if site.index is not None and run.machines + run.spares > len(site.hosts):
            raise UsageError(
                f"{run.label} needs {run.machines} hosts and {run.spares} spares, but there are "
                f"{len(site.hosts)} in all; add hosts, or set machines= and spares="
            )
    if any(site.out.glob(f"*/{RECORD_FILE}")):
        raise UsageError(f"{site.out} already holds results; give another --out")


async def _play(run: Run, site: Site, started: float, ended: asyncio.Event) -> Record:
    team = (PolderTeam if run.is_polder else MpiTeam)(run, site, started, ended)
    try:
        await asyncio.sleep(-team.now_s())
        await team.start()
        injecting = asyncio.create_task(Injector(team).play())
        ending = asyncio.create_task(ended.wait())
        await asyncio.wait([ending], timeout=run.limit - team.now_s())
        ended.set()
        injecting.cancel()
        (outcome,) = await asyncio.gather(injecting, return_exceptions=True)
        if isinstance(outcome, Exception):
            team.fail(f"the injector failed: {outcome!r}")
    except OSError as error:
        team.fail(str(error))
    finally:
        ended.set()
        await team.stop()
    return team.record


async def play_all(runs: list[Run], site: Site) -> None:
    rendezvous = None if site.index is None else await Rendezvous.join(site)
    site.data.mkdir(parents=True, exist_ok=True)
    for number, run in enumerate(runs):
        started = await rendezvous.start_of(number, 2 * FIRST_WAIT_S) if rendezvous else time.time()
        ended = rendezvous.ending(number) if rendezvous else asyncio.Event()
        out = site.out / f"{number:02}-{run.label}"
        out.mkdir(parents=True, exist_ok=True)
        with contextlib.ExitStack() as stack:
            data = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=site.data)))
            if _shapes(run, site):
                stack.enter_context(network.shaping(run, site.programs))
            record = await _play(run, dataclasses.replace(site, out=out, data=data), started, ended)
        saved = dict(
            started=started, run=dataclasses.asdict(run), record=dataclasses.asdict(record)
        )
        (out / RECORD_FILE).write_text(json.dumps(saved, separators=(",", ":")))
        if record.digest or record.errors:
            said = "; ".join(record.errors) or f"digest {record.digest} at {record.digest_at_s} s"
            print(f"{out.name}: {said}", flush=True)
    if rendezvous:
        await rendezvous.start_of(len(runs), FIRST_WAIT_S)  # the last host must stay for the rest


def gather(folders: list[Path]) -> list[tuple[Run, Record]]:
    """Joins all hosts' records of each run, which they know by its agreed start."""
    runs: dict[float, tuple[Run, Record]] = {}
    for path in (path for folder in folders for path in folder.rglob(RECORD_FILE)):
        saved = json.loads(path.read_text())
        _, record = runs.setdefault(saved["started"], (Run(**saved["run"]), Record()))
        record.absorb(saved["record"])
    if not runs:
        raise UsageError(f"there is no {RECORD_FILE} under {', '.join(map(str, folders))}")
    return [runs[started] for started in sorted(runs)]
