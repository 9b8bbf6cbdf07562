"""The polder-bench command."""

import argparse
import asyncio
import dataclasses
import json
import re
import signal
import sys
import tempfile
from pathlib import Path

from . import network, report
from .bundle import bundle
from .play import check, gather, play_all
from .runs import Run, UsageError, parse_run
from .team import Site

ROOT = Path(__file__).resolve().parents[2]
RUN_HELP = "CONTENDER,SIZE,WORKLOAD,FAULTS[,OPTION=VALUE...], as in polder,box,wet,kestrel,seed=7"


def parse_hosts(text: str) -> tuple[str, ...]:
    """Names with commas between, where "host[0-2]" stands for host0,host1,host2."""
    hosts = []
    for word in text.split(","):
        if span := re.fullmatch(r"(.*)\[(\d+)-(\d+)\](.*)", word):
            hosts += [f"{span[1]}{n}{span[4]}" for n in range(int(span[2]), int(span[3]) + 1)]
        else:
            hosts.append(word)
    return tuple(hosts)


def with_references(runs: list[Run]) -> list[Run]:
    """Puts a failure-free run before each run that has nothing to be checked against."""
    known = {(run.job, run.steps) for run in runs if run.is_calm}
    complete = []
    for run in runs:
        if not run.digest and (run.job, run.steps) not in known:
            known.add((run.job, run.steps))
            bare = {"polder": "unprotected", "flat": "nested"}.get(run.contender, run.contender)
            complete.append(dataclasses.replace(run, contender=bare, faults="none", gap=0))
        complete.append(run)
    return complete


def print_report(folders: list[Path], json_path: Path | None) -> int:
    results = [report.measure(run, record) for run, record in gather(folders)]
    report.compare(results)
    for result in results:
        print("\n".join(report.describe(result)))
    if json_path:
        json_path.write_text(json.dumps(report.as_json(results), indent=1) + "\n")
    return int(any(result.verdict.isupper() for result in results))


def play(runs: list[Run], site: Site) -> None:
    check(runs, site)
    # Machines lead process groups of their own, so they would outlive a plain termination.
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: signal.raise_signal(signal.SIGINT))
    signal.signal(signal.SIGINT, signal.default_int_handler)
    asyncio.run(play_all(runs, site))


def site_of(arguments: argparse.Namespace, out: Path) -> Site:
    options = tuple(arguments.polder_options.split())
    return Site(arguments.programs.resolve(), arguments.data.resolve(), out, polder_options=options)


def run_local(arguments: argparse.Namespace) -> int:
    runs = with_references([parse_run(text) for text in arguments.runs])
    out = arguments.out or Path(tempfile.mkdtemp(prefix="polder-bench-"))
    if any(map(network.is_shaped, runs)):
        network.enter_namespace()
    play(runs, site_of(arguments, out))
    print(f"logs and results.json are in {out}")
    return print_report([out], out / "results.json")


def run_machine(arguments: argparse.Namespace) -> int:
    if not 0 <= arguments.index < len(arguments.hosts):
        raise UsageError(f"--index must be from 0 to {len(arguments.hosts) - 1}")
    if not arguments.key.exists():
        raise UsageError(f"{arguments.key} is missing; make it with `polder keygen`")
    site = dataclasses.replace(
        site_of(arguments, arguments.out),
        hosts=arguments.hosts,
        index=arguments.index,
        port=arguments.port,
        device=arguments.device,
        key=arguments.key,
    )
    play([parse_run(text) for text in arguments.runs], site)
    return 0


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="polder-bench", description="Benchmarks under faults.")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    local = commands.add_parser("local", help="play runs on this host, and report")
    local.add_argument("--data", type=Path, default=tempfile.gettempdir(), help="for disks")
    local.add_argument("--out", type=Path, help="for logs and results")
    local.set_defaults(act=run_local)

    machine = commands.add_parser("machine", help="play one real machine's part of the runs")
    machine.add_argument("--index", type=int, required=True, help="this machine's place in --hosts")
    machine.add_argument("--hosts", type=parse_hosts, required=True, help="as in a,b or h[0-51]")
    machine.add_argument("--key", type=Path, required=True, help="Polder's job key")
    machine.add_argument("--data", type=Path, required=True, help="for this machine's disk")
    machine.add_argument("--out", type=Path, required=True, help="for logs and results")
    machine.add_argument("--port", type=int, default=11000, help="this and the next are used")
    machine.add_argument("--device", help="MPI's network device (default: as routed)")
    machine.set_defaults(act=run_machine)

    merge = commands.add_parser("merge", help="report on all the records under some folders")
    merge.add_argument("folders", type=Path, nargs="+")
    merge.add_argument("--json", type=Path, help="write the figures here too")
    merge.set_defaults(act=lambda given: print_report(given.folders, given.json))

    pack = commands.add_parser("bundle", help="copy all that a bare machine needs to one folder")
    pack.add_argument("--to", type=Path, default=ROOT / "out" / "bundle")
    pack.set_defaults(act=lambda given: bundle(given.programs, given.to))

    # In a bundle, the programs lie beside the harness.
    built = ROOT / "bin" if (ROOT / "bin").exists() else ROOT / "build" / "release" / "bin"
    for command in local, machine, pack:
        command.add_argument("--programs", type=Path, default=built, help="the built programs")
    for command in local, machine:
        command.add_argument("--polder-options", default="", help="more for `polder run`")
        command.add_argument("runs", nargs="+", metavar="RUN", help=RUN_HELP)
    return parser


def main() -> int:
    arguments = build_parser().parse_args()
    try:
        return arguments.act(arguments) or 0
    except (UsageError, OSError) as error:
        print(f"polder-bench: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130
