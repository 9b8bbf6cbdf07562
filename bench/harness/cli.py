"""The polder-bench command."""

import argparse
import asyncio
import dataclasses
import re
import resource
import signal
import sys
import tempfile
from pathlib import Path

from . import network
from .bundle import bundle
from .play import check, play_all
from .results import Results
from .rounds import in_rounds, with_references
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


def print_report(results: Results) -> int:
    print(results.table(), end="")
    return int(results.has_failures())


def merge(arguments: argparse.Namespace) -> int:
    results = Results.gather(arguments.folders)
    if arguments.json:
        arguments.json.write_text(results.json())
    return print_report(results)


def play(runs: list[Run], site: Site, arguments: argparse.Namespace) -> int:
    runs = in_rounds(runs, arguments.rounds, arguments.roofline)
    check(runs, site)
    # The last host has two links to each machine, and an MPI rank may have one to each other.
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(most_files, 1 << 16), most_files))
    # Machines lead process groups of their own, so they would outlive a plain termination.
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda *_: signal.raise_signal(signal.SIGINT))
    signal.signal(signal.SIGINT, signal.default_int_handler)
    return print_report(asyncio.run(play_all(runs, site)))


def site_of(arguments: argparse.Namespace, out: Path) -> Site:
    options = tuple(arguments.polder_options.split())
    return Site(arguments.programs.resolve(), arguments.data.resolve(), out, polder_options=options)


def run_local(arguments: argparse.Namespace) -> int:
    runs = with_references([parse_run(text) for text in arguments.runs])
    out = arguments.out or Path(tempfile.mkdtemp(prefix="polder-bench-"))
    if any(map(network.is_shaped, runs)):
        network.enter_namespace()
    print(f"logs, report.txt and results.json go to {out}", flush=True)
    site = site_of(arguments, out)
    site.data.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=site.data) as data:
        return play(runs, dataclasses.replace(site, data=Path(data)), arguments)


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
        key=arguments.key.resolve(),
    )
    return play([parse_run(text) for text in arguments.runs], site, arguments)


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
    machine.add_argument("--key", type=Path, default=ROOT / "job.key", help="Polder's job key")
    machine.add_argument("--data", type=Path, required=True, help="for this machine's disk")
    machine.add_argument("--out", type=Path, required=True, help="for logs and results")
    machine.add_argument("--port", type=int, default=11000, help="this and the next are used")
    machine.add_argument("--device", help="MPI's network device (default: as routed)")
    machine.set_defaults(act=run_machine)

    merging = commands.add_parser("merge", help="report on all the records under some folders")
    merging.add_argument("folders", type=Path, nargs="+")
    merging.add_argument("--json", type=Path, help="write the figures here too")
    merging.set_defaults(act=merge)

    pack = commands.add_parser("bundle", help="copy all that a bare machine needs to one folder")
    pack.add_argument("--to", type=Path, default=ROOT / "out" / "bundle")
    pack.set_defaults(act=lambda given: bundle(given.programs, given.to))

    # In a bundle, the programs lie beside the harness.
    built = ROOT / "bin" if (ROOT / "bin").exists() else ROOT / "build" / "release" / "bin"
    for command in local, machine, pack:
        command.add_argument("--programs", type=Path, default=built, help="the built programs")
    for command in local, machine:
        command.add_argument("--polder-options", default="", help="more for `polder run`")
        command.add_argument("--rounds", type=int, default=1, help="times that the runs take turns")
        command.add_argument("--roofline", type=float, default=2, help="seconds for kernel rates")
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
