"""What to run: sizes, workloads, contenders, and the text that names one run."""

import dataclasses
import math
import re
from dataclasses import dataclass
from typing import Any, Collection

from .schedule import WEATHERS, Fault, draw_schedule

# `cores` is the number that each machine has to itself.
SIZES: dict[str, dict[str, Any]] = {
    "tiny": dict(shape="2x3", machines=6, spares=1, cores=1, cells=256),
    "box": dict(shape="4x6", machines=12, spares=2, cores=2, cells=3584),
    "crowd": dict(shape="64x64", machines=192, spares=4, cores=1, cells=4096),
    "heavy": dict(shape="2x4", machines=8, spares=2, cores=1, cells=16384),
    "trial": dict(shape="4x64", machines=12, spares=2, cores=2, cells=8500),
    "district": dict(shape="16x12", machines=48, spares=4, cores=2, cells=8704),
    "quarter": dict(shape="16x64", machines=48, spares=4, cores=2, cells=17000),
    "fleet": dict(shape="64x64", machines=192, spares=8, cores=2, cells=34000),
    "thousand": dict(shape="64x64", machines=960, spares=40, cores=1, cells=34000, stall=180),
}

_TERRAIN = "--synthetic {workload} --cells {cells} --steps {steps}"
_FLOOD = {
    "polder": f"polder-flood {_TERRAIN}",
    "flat": f"mpi-flood.{{mpi}} {_TERRAIN} --flat",
    "nested": f"mpi-flood.{{mpi}} {_TERRAIN} --pods {{pods}}",
}
_OPERATIONS = "--steps {steps} --mebibytes {region} --only {only}"
_RELAX = "--rows {cells} --columns {cells} --steps {steps}"
_SMALL_KERNEL = {
    "polder": "bench-kernels {workload} {cells} {steps}",
    "mpi": "mpi-kernels.{mpi} {workload} {cells} {steps}",
}
_SMALL_KERNELS = ("stencil", "transpose", "updates", "sparse")
# The command line of each contender, by workload. `unprotected` runs that of `polder`.
PROGRAMS = {
    "wet": _FLOOD,
    "basin": _FLOOD,
    "coast": {"polder": "polder-flood ../{scenario}/scenario.toml --out results"},
    "heat3d": {
        "polder": "example-heat3d {cells} {steps}",
        "nested": "mpi-heat3d.{mpi} --cells {cells} --steps {steps} --pods {pods}",
    },
    "paced": {"polder": "bench-paced --steps {steps}"},
    "paced-all": {"polder": "bench-paced --steps {steps} --wait-for-all"},
    "paced-flat": {"polder": "bench-paced --steps {steps} --flat"},
    "swaps": {"polder": "bench-swaps --steps {steps}"},
    "churn": {"polder": "bench-heavy --steps {steps} --mebibytes {mebibytes} --percent 100"},
    "noise": {"polder": "bench-heavy --steps {steps} --mebibytes {mebibytes} --noise"},
    "trickle": {"polder": "bench-heavy --steps {steps} --mebibytes {mebibytes} --percent 2"},
    "hot": {
        "polder": "bench-hot --steps {steps}",
        "one-sided": "mpi-hot.{mpi} --steps {steps} --pods {pods}",
        "all-to-all": "mpi-hot.{mpi} --steps {steps} --pods {pods} --all-to-all",
    },
    "relax": {
        "polder": f"bench-relax {_RELAX}",
        "nested": f"mpi-relax.{{mpi}} {_RELAX} --pods {{pods}}",
    },
    "barrier": {
        "polder": "bench-barrier --steps {steps}",
        "mpi": "mpi-barrier.{mpi} --steps {steps} --pods {pods}",
    },
    "operations": {
        "polder": f"bench-operations {_OPERATIONS}",
        "one-sided": f"mpi-operations.{{mpi}} {_OPERATIONS} --pods {{pods}}",
    },
    **dict.fromkeys(_SMALL_KERNELS, _SMALL_KERNEL),
}
STEPLESS = ("barrier", "operations", *_SMALL_KERNELS)  # only their own timings count
# The kernel that sets each workload's roofline.
KERNELS = {"wet": "flood", "basin": "flood", "heat3d": "heat"}
ROOFLINE = "roofline"  # stands in the place of a contender while kernel rates are measured
LIBRARIES = ("mpich", "openmpi")


class UsageError(Exception):
    """A mistake on the command line. The message says how to fix it."""


@dataclass(frozen=True)
class Run:
    contender: str
    size: str
    workload: str
    faults: str
    shape: str
    machines: int
    spares: int
    cores: int
    ranks: int  # of MPI, on each machine
    cells: int
    seed: int = 1
    steps: int = 5000
    exchange: int = 0  # steps between exchanges, if not the program's default
    land: int = 1  # these three of `coast`: its seed, its seconds, and its frames after the first
    duration: int = 600
    frames: int = 0
    mebibytes: int = 512
    region: int = 16  # MiB
    only: str = "/"  # the operations whose labels contain this
    limit: int = 900  # seconds
    stall: int = 60  # seconds without progress that end the run
    gap: int = 0  # seconds between crashes, if not those of `faults`
    burst: int = 0  # seconds until a machine of every pod crashes
    agents: int = 0  # the most on each real machine, if they are to share it
    round_trip_us: int = 0  # added to the loopback of a local run
    mpi: str = "openmpi"
    digest: str = ""  # the failure-free one, if it is known
    build: str = ""  # another bundle, whose programs run in place of ours
    command: str = ""  # a built program and its arguments, in place of the workload's
    rounds: int = 0  # in which it takes part, if not in all
    launch: str = ""  # more for `polder run`
    # The rest are not set by name.
    arguments: str = ""
    environment: str = ""
    round: int = 0
    text: str = dataclasses.field(default="", compare=False)  # as it was typed

    @property
    def is_polder(self) -> bool:
        return self.contender in ("polder", "unprotected")

    @property
    def is_mpi(self) -> bool:
        return not self.is_polder and self.contender != ROOFLINE

    @property
    def workers(self) -> int:
        return math.prod(int(size) for size in self.shape.split("x"))

    @property
    def pods(self) -> int:
        return self.workers // int(self.shape.split("x")[-1])

    @property
    def crash_gap_s(self) -> float:
        return self.gap or WEATHERS[self.faults].crash_gap_s

    @property
    def is_calm(self) -> bool:
        return self.faults == "none" and not self.gap and not self.burst

    @property
    def label(self) -> str:
        contender = f"{self.contender}-{self.mpi}" if self.is_mpi else self.contender
        return f"{contender}-{self.size}-{self.workload}-{self.faults}"

    @property
    def scenario(self) -> str:
        """The name of its folder of inputs, if it has one."""
        parts = self.workload, self.cells, self.land, self.duration, self.frames
        return "-".join(map(str, parts)) if self.workload == "coast" else ""

    @property
    def job(self) -> tuple[object, ...]:
        """Runs of one job do the same work in a step, and have one digest after the same steps."""
        if self.workload in KERNELS:
            return self.workload, self.cells
        if self.scenario:
            return (self.scenario,)
        members = self.workers if self.is_polder else self.machines * self.ranks
        if self.workload in _SMALL_KERNELS:
            return self.workload, members, self.cells, self.arguments
        if self.workload == "relax":
            return self.workload, self.pods, members, self.exchange, self.cells, self.arguments
        amounts = self.mebibytes, self.region, self.only
        return self.workload, self.pods, members, self.exchange, *amounts

    @property
    def cell_count(self) -> int:
        return self.cells ** (3 if self.workload == "heat3d" else 2)

    @property
    def counts_steps(self) -> bool:
        """Whether its progress is in steps. The stencil library chooses its own supersteps."""
        return not (self.is_polder and self.workload in (*KERNELS, "swaps", "coast"))

    @property
    def seats(self) -> tuple[object, ...]:
        """Runs that agree in these have one roofline."""
        return KERNELS.get(self.workload), self.machines, self.cores

    @property
    def conditions(self) -> tuple[object, ...]:
        """Runs that agree in these meet the same faults on the same machines."""
        return self.job, self.machines, self.round_trip_us, self.faults, self.gap, self.seed

    @property
    def bare(self) -> "Run":
        """The same contender with no faults and no protection."""
        contender = "unprotected" if self.is_polder else self.contender
        words = [
            word for word in self.text.split(",")[4:] if not word.startswith(("gap=", "burst="))
        ]
        text = ",".join([contender, self.size, self.workload, "none", *words])
        return dataclasses.replace(
            self, contender=contender, faults="none", gap=0, burst=0, text=text
        )

    @property
    def setting(self) -> "Run":
        """The run without what has no bearing on the time of a step."""
        return dataclasses.replace(
            self, seed=0, steps=0, spares=0, limit=0, stall=0, digest="", rounds=0, round=0
        )

    def schedule(self) -> list[Fault]:
        weather = dataclasses.replace(WEATHERS[self.faults], crash_gap_s=self.crash_gap_s)
        faults = draw_schedule(weather, self.seed, self.machines, self.limit)
        seats = self.machines // self.pods
        for pod in range(self.pods if self.burst else 0):
            # Agents that share machines are known by their numbers, which go round the pods.
            seat = seats // 2 * self.pods + pod if self.agents else pod * seats + seats // 2
            faults.append(Fault(self.burst, "crash", seat))
        return sorted(faults)

    def program(self) -> list[str]:
        if self.contender == ROOFLINE:
            return ["bench-roofline", "--kernel", KERNELS[self.workload], *self.arguments.split()]
        template = PROGRAMS[self.workload]["polder" if self.is_polder else self.contender]
        names = dict(pods=self.pods, scenario=self.scenario, **dataclasses.asdict(self))
        words = (self.command or template).format(**names).split()
        if self.exchange:
            words += ["--exchange-every", str(self.exchange)]
        if self.crash_gap_s and self.is_mpi:
            words += ["--crash-gap", str(self.crash_gap_s)]
        return words + self.arguments.split()


def _choose(what: str, name: str, known: Collection[str]) -> None:
    if name not in known:
        raise UsageError(f"there is no {what} {name!r}; choose from {', '.join(known)}")


def _parse_option(text: str) -> tuple[str, Any]:
    if text.startswith("-"):
        return "arguments", text
    if re.match(r"[A-Z]\w*=", text):
        return "environment", text
    name, _, value = text.partition("=")
    types = {field.name: field.type for field in dataclasses.fields(Run)[4:-4]}
    _choose("option", name, types)
    if types[name] is str:
        return name, value
    least = 0 if name in ("spares", "seed", "gap", "round_trip_us", "land", "frames") else 1
    if not value.isdecimal() or int(value) < least:
        raise UsageError(f"{name} must be a whole number from {least}, not {value!r}")
    return name, int(value)


def _parse_options(words: list[str]) -> dict[str, Any]:
    options: dict[str, Any] = {}
    for name, value in map(_parse_option, words):
        adds_up = name in options and name in ("arguments", "environment", "launch")
        options[name] = f"{options[name]} {value}" if adds_up else value
    return options


def parse_run(text: str) -> Run:
    """Reads CONTENDER,SIZE,WORKLOAD,FAULTS[,OPTION=VALUE...]."""
    words = text.split(",")
    if len(words) < 4:
        raise UsageError(f"{text!r} is not a run; write one like polder,box,wet,kestrel,seed=7")
    contender, size, workload, faults = words[:4]
    _choose("size", size, SIZES)
    _choose("workload", workload, PROGRAMS)
    _choose(f"{workload} contender", contender, ["unprotected", *PROGRAMS[workload]])
    _choose("fault schedule", faults, WEATHERS)
    given = _parse_options(words[4:])
    options = SIZES[size] | given
    options.setdefault("ranks", options["cores"])
    if workload == "heat3d" and "cells" not in given:  # the same load on each core as in `trial`
        options["cells"] = round(1024 * (options["machines"] * options["cores"] / 24) ** (1 / 3))
    if workload == "relax":  # its result follows the shape, and `cells` are each worker's
        options["cells"] = given.get("cells", 1300)
    elif contender == "nested" and "shape" not in given:  # a pod for each machine
        options["shape"] = f"{options['machines']}x{options['ranks']}"
    run = Run(contender, size, workload, faults, text=text, **options)
    _choose("MPI library", run.mpi, LIBRARIES)
    if not all(part.isdecimal() and int(part) for part in run.shape.split("x")):
        raise UsageError(f"{run.shape!r} is not a shape; write one like 4x6")
    if run.crash_gap_s and contender not in ("polder", "flat", "nested"):
        raise UsageError(f"{contender} cannot survive a crash; run it with the faults 'none'")
    return run
