"""Plays runs one after another, and gathers their records."""

import asyncio
import contextlib
import dataclasses
import tempfile
import time
from pathlib import Path

from . import network
from .injector import Injector
from .mpi_team import MpiTeam
from .packed_team import PackedTeam
from .polder_team import PolderTeam
from .record import Record
from .rendezvous import Rendezvous
from .results import Results
from .roofline import RooflineTeam
from .runs import Run, UsageError
from .scenarios import describe_results, make_scenario
from .team import Site


def _shapes(run: Run, site: Site) -> bool:
    return site.index is None and network.is_shaped(run)


def check(runs: list[Run], site: Site) -> None:
    """Finds what would spoil a later run before the first one starts."""
    for run in runs:
        tools = ["polder"] * run.is_polder + [network.DELAY_LINE] * _shapes(run, site)
        for name in tools + run.program()[:1]:
            if not (path := site.programs_of(run) / name).exists():
                raise UsageError(f"{path} is missing; build it, or give --programs")
        if site.index is not None and run.round_trip_us:
            raise UsageError("round_trip_us is for `polder-bench local`; leave it out")
        if site.index is not None and run.frames:
            raise UsageError("frames need a shared folder, as in `polder-bench local`")
        needed = run.machines + bool(run.crash_gap_s)  # other spares are used if they are there
        if run.agents:
            needed = -(-(run.machines + run.spares) // run.agents)
        if site.index is not None and needed > len(site.hosts):
            raise UsageError(
                f"{run.label} needs {needed} hosts, but there are {len(site.hosts)}; "
                "add hosts, or set machines="
            )


async def _play(run: Run, site: Site, started: float, ended: asyncio.Event) -> Record:
    kind = PolderTeam if run.is_polder else MpiTeam if run.is_mpi else RooflineTeam
    if run.is_polder and run.agents and site.index is not None:
        kind = PackedTeam
    team = kind(run, site, started, ended)
    try:
        await asyncio.sleep(-team.now_s())
        await team.start()
        injecting = asyncio.create_task(Injector(team).play())
        guarding = asyncio.create_task(team.end_if_stalled())
        ending = asyncio.create_task(ended.wait())
        await asyncio.wait([ending], timeout=run.limit - team.now_s())
        ended.set()
        guarding.cancel()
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


async def _play_in_folders(
    run: Run, site: Site, name: str, started: float, ended: asyncio.Event
) -> Record:
    out = site.out / name
    out.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        data = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=site.data)))
        if _shapes(run, site):
            stack.enter_context(network.shaping(run, site.programs))
        record = await _play(run, dataclasses.replace(site, out=out, data=data), started, ended)
        record.timings += await asyncio.to_thread(describe_results, data / "results")
    return record


async def play_all(runs: list[Run], site: Site) -> Results:
    """The results are empty on all hosts but the last."""
    site.data.mkdir(parents=True, exist_ok=True)
    for run in runs:
        if run.scenario:
            make_scenario(run, site.data)
    rendezvous = None if site.index is None else await Rendezvous.join(site)
    started = await rendezvous.start_of(0, Record()) if rendezvous else time.time()
    results = Results()
    first_started = started
    for number, run in enumerate(runs):
        name = f"{time.strftime('%H%M%S', time.gmtime(started))}-{number:02}-{run.label}"
        ended = rendezvous.ending(number) if rendezvous else asyncio.Event()
        record = await _play_in_folders(run, site, name, started, ended)
        next_start = await rendezvous.start_of(number + 1, record) if rendezvous else time.time()
        if site.coordinates:
            record = rendezvous.records[number] if rendezvous else record
            results.keep(site.out / name, run, record, first_started, started)
            results.write(site.out)
        started = next_start if rendezvous else time.time()
    return results
