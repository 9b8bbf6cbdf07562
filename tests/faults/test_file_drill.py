"""Programs write files in ways that are drawn from a seed, and meet faults in mid-superstep.

Status 0 must mean the bytes of a serial run. `--file-drills N` runs more seeds,
`--first-file-drill N` others, and `--file-habits A,B` draws only from those.
"""

import difflib
import random
import re
import signal

import pytest

from faults import injuries
from faults.writing_plans import EPOCHS, LEFT_OUT, REFUSED, WAYS, Plan, files_after, habits_on
from lab import HEAD, Ssh, open_lab
from languages.test_fortran import build
from launch.remote_processes import signal_on
from local_cluster import ROOT, SANITIZER, program, run, signal_processes, wait_until
from scripted import PYTHON, PYTHON_ENV

SCRIBES = ROOT / "tests/faults/scribes"
HABITS_IN_A_RUN, FAULTS_IN_A_RUN = 8, 3
SEEDS_THAT_FOUND_BUGS = [29]


def pytest_generate_tests(metafunc):
    first, count = map(metafunc.config.getoption, ["--first-file-drill", "--file-drills"])
    kinds = [(language, disks) for disks in ("shared", "unshared") for language in WAYS]
    seeds = sorted({*range(first, first + count), *(SEEDS_THAT_FOUND_BUGS if first == 0 else ())})
    cases = [(seed, *kinds[seed % len(kinds)]) for seed in seeds]
    metafunc.parametrize("seed, language, disks", cases)


class SharedDisk:
    """Two pods on this host. A machine that is lost gives its ranks to a spare."""

    RANKS = 6
    FAULTS = ["kill_worker", "crash", "crash", "crash_in_every_pod", "drain", "stop"]

    def __init__(self, start_job, folder):
        self.start_job, self.work, self.shared = start_job, folder, folder
        self.prefix = ["env", "-C", folder]
        self.options = "--shape 2x3 --local 6 --spares 2 --dead-after 20".split()

    def start(self, command=None):
        self.command = command or self.command
        where = {"directory": self.work / "job", "prefix": self.prefix, "env": PYTHON_ENV}
        self.job = self.start_job([*self.options, *self.saves], *self.command, **where)
        self.injured_views, self.injured_run = {}, 0

    def runs(self):
        return [event for event in self.job.events() if event["kind"] == "plan"]

    def are_alive(self, machines):
        return {machine["pid"] for machine in machines} <= set(self.job.processes())

    def victims(self, *ranks):
        """Their machines, once the job has got over the last fault."""

        def is_ready(now):
            start = self.runs()[-1]["superstep"] if self.runs() else None
            is_of_this_run = (now["resumed_from"] or 0) == start and self.are_alive(now["machines"])
            # A crash may take all pods back, and the next run counts its views anew.
            views = self.injured_views.items() if len(self.runs()) == self.injured_run else ()
            return is_of_this_run and all(now["pods"][pod]["view"] > view for pod, view in views)

        status = injuries.wait_until_protected(self.job, also=is_ready)
        found = [m for m in status["machines"] if {w["rank"] for w in m["workers"]} & set(ranks)]
        self.injured_views = {m["pod"]: status["pods"][m["pod"]]["view"] for m in found}
        self.injured_run = len(self.runs())
        return found

    def kill_worker(self, rank):
        signal_processes([self.victims(rank)[0]["workers"][0]["pid"]], signal.SIGKILL)

    def crash(self, rank):
        injuries.crash(self.victims(rank))

    def crash_in_every_pod(self, rank):
        injuries.crash(self.victims(rank, (rank + 3) % self.RANKS))

    def drain(self, rank):
        signal_processes([self.victims(rank)[0]["pid"]], signal.SIGTERM)

    def touch_input(self, _):
        """All pods go back to the job save. From then on they read a copy."""
        runs = len(self.runs())
        self.victims()
        self.job.wait_for(lambda now: now["saved"] > 0)
        (self.shared / "terrain").touch()
        wait_until(lambda: len(self.runs()) > runs or self.job.launcher.poll(), "the next run")

    def stop(self, _):
        self.job.launcher.terminate()

    def cut_power(self, _):
        self.job.wait_for(lambda now: now["saved"] > 0)  # or the next run would be another job
        self.kill_all()
        self.start()

    def kill_all(self):
        self.job.kill()


class UnsharedDisks(SharedDisk):
    """One pod on hosts with disks of their own, whose files `--collect` fetches."""

    RANKS = 3
    FAULTS = ["kill_agent", "kill_agent", "reboot_host", "stop"]

    def __init__(self, start_job, lab):
        self.lab, self.ssh = lab, Ssh(lab)
        self.start_job, self.work, self.shared = start_job, lab.work, lab.shared
        self.prefix = lab.on(HEAD)
        self.options = "--shape 3 --spares 1 --hosts hosts --collect out --dead-after 5".split()
        self.options += ["--ssh", self.ssh.command]
        (lab.work / "hosts").write_text("\n".join(lab.names))

    def are_alive(self, machines):
        agents = [(one["host"], f"/proc/{one['pid']}") for one in machines]
        return all(run(*self.lab.on(host), "test", "-e", at).status == 0 for host, at in agents)

    def kill_agent(self, rank):
        host = self.victims(rank)[0]["host"]
        signal_on(self.lab, host, lambda words: "--job-dir" in words, "KILL")

    def reboot_host(self, rank):
        host = self.victims(rank)[0]["host"]
        self.lab.power_off(host)
        self.lab.power_on(host)
        self.ssh.serve(host)

    def kill_all(self):
        self.job.kill()
        self.lab.power_off_all()
        for host in self.lab.names:
            self.lab.power_on(host)
            self.ssh.serve(host)


@pytest.fixture
def site(disks, start_job, tmp_path, request):
    if disks == "shared":
        yield SharedDisk(start_job, tmp_path)
        return
    request.getfixturevalue("as_root")
    with open_lab(tmp_path, "abcd") as lab:
        site = UnsharedDisks(start_job, lab)
        yield site
        site.job.kill()


@pytest.fixture
def scribe(language, tmp_path_factory):
    if language == "python":
        return ["env", *(f"{a}={b}" for a, b in PYTHON_ENV.items()), *PYTHON, SCRIBES / "scribe.py"]
    if language != "fortran":
        return [program("c-scribe" if language == "c" else "cpp-scribe")]
    if SANITIZER:
        pytest.skip("needs a plain build of the library")
    folder = tmp_path_factory.getbasetemp() / "fortran-scribe"
    if not folder.exists():
        folder.mkdir()
        build(folder, SCRIBES / "scribe.f90", "-O0")
    return [folder / "a"]


def draw_habits(draw, disks, only):
    """One run in four may have a habit that ends it early."""
    habits = [
        habit
        for habit in habits_on(disks == "shared")
        if (habit in only if only else habit not in LEFT_OUT[disks])
    ]
    if not only and draw.random() < 0.75:
        habits = [habit for habit in habits if habit not in REFUSED]
    return draw.sample(habits, min(len(habits), HABITS_IN_A_RUN))


def run_through(site, faults, gates):
    """Returns the last run's result. A stop may take some supersteps, in which no fault comes."""
    is_stopping = False
    for number, (fault, rank) in enumerate([*faults, (None, 0)]):
        arrival = f"at gate{number}\n"
        while True:
            job = site.job
            wait_until(lambda: arrival in job.stderr or job.launcher.poll() is not None, arrival)
            if job.launcher.poll() is None:
                break
            if not is_stopping or job.finish().status != injuries.HALTED:
                return job.finish()
            is_stopping = False
            site.start()
        if not is_stopping:
            print(f"{fault} at gate{number}, of rank {rank}")
            getattr(site, fault)(rank)
            is_stopping = fault == "stop"
        gates[number].touch()


def difference(found, wanted):
    rows = [
        re.sub(rb"\.+", b"", it or b"(none)").decode("latin-1").split("\n")
        for it in (wanted, found)
    ]
    return " ".join(map(str.strip, [*difflib.unified_diff(*rows, n=1)][2:]))


def test_status_0_means_the_bytes_of_a_serial_run(seed, language, disks, site, scribe, request):
    draw = random.Random(seed)
    habits = draw_habits(draw, disks, request.config.getoption("--file-habits"))
    plan = Plan(draw, language, site.RANKS, habits)
    gap, faults = draw.choice([1, 2, 3, 5]), []
    ticks = sorted(draw.sample(range(2, plan.end + 1), FAULTS_IN_A_RUN))
    for number, tick in enumerate(ticks):
        has_save = tick // (plan.steps + 1) > gap
        kinds = site.FAULTS + ["cut_power"] * has_save
        # On unshared disks, going back after a move can still fail the job.
        if has_save and disks == "shared" and "touch_input" not in dict(faults):
            kinds.append("touch_input")
        faults.append((draw.choice(kinds), draw.randrange(site.RANKS)))
        plan.add_gate(f"gate{number}", tick, faults[-1][1])
    site.saves = [f"--save-every=job={gap}"]
    if site.RANKS > 3:
        site.saves.append(f"--save-every=pod={draw.choice([1, 3, 1000])}")
    print(f"habits {habits}, {plan.steps} steps of the pod, gates at {ticks}, {site.saves}")

    out, path = site.work / "out", site.shared / "plan"
    path.write_text("".join(f"{act}\n" for act in plan.acts))
    (site.shared / "terrain").write_bytes(bytes(5 << 20))
    out.mkdir()
    for name, content in plan.found.items():
        (out / name).write_bytes(content)
    site.start([*scribe, path, EPOCHS, plan.steps, site.shared / "terrain"])
    result = run_through(site, faults, [path.with_name(f"plangate{n}") for n in range(len(faults))])

    last_line = result.stderr.splitlines()[-1]
    if result.status == 1 and any(habit in last_line for habit in REFUSED):
        assert "--unprotected" in last_line
        return
    assert result.status == 0, last_line
    wanted, names = files_after(plan)
    found = {
        file.name: re.sub(b"[a-z]", b".", file.read_bytes())
        for file in out.iterdir()
        if not file.name.startswith(".polder-")
    }
    if disks == "unshared":  # `--collect` copies no deletion
        found = {name: found[name] for name in found if name in wanted or name not in names}
    wrong = [name for name in sorted(found | wanted) if found.get(name) != wanted.get(name)]
    for name in wrong:
        print(f"{name}: {difference(found.get(name), wanted.get(name))}")
    assert not wrong
