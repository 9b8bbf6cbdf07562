"""Which version of a file `--collect` keeps, if several hosts or jobs write one name."""

import os
import re
import signal
import time

import pytest

from lab import HEAD, Ssh
from launch.collected import names_in
from launch.remote_processes import signal_relay
from local_cluster import wait_until
from scripted import PYTHON_ENV, script

# A process with no environment is as little heard as a static one.
PREAMBLE = """
        import os, pathlib, socket, subprocess, time
        host, SHARED = socket.gethostname(), {shared!r}

        def wait_for(name):
            while not os.path.exists(SHARED + "/" + name):
                time.sleep(0.01)

        def write(text, name="table"):
            pathlib.Path("results", name).write_text(text)

        def write_unheard(text):
            subprocess.run(["sh", "-c", f"printf {{text}} > results/table"], env={{}}, check=True)
"""


@pytest.fixture
def host_letters():
    return "abc"


@pytest.fixture
def ssh(lab):
    return Ssh(lab)


@pytest.fixture
def launch(lab, ssh, start_job):
    (lab.work / "hosts").write_text("a\nb\nc\n")

    def start(body, shape="3", name="job", more=(), collect=True):
        flags = ["--shape", shape, "--hosts", "hosts", "--ssh", ssh.command]
        flags += ["--collect", "results"] if collect else []
        command = script(lab.shared, PREAMBLE.format(shared=str(lab.shared)) + body)
        prefix = [*lab.on(HEAD), "env", f"PYTHONPATH={PYTHON_ENV['PYTHONPATH']}"]
        return start_job([*flags, *more], *command, directory=lab.work / name, prefix=prefix)

    return start


def finish(job):
    result = job.finish()
    assert result.status == 0, result.stderr


def share_results(lab, *places):
    (lab.shared / "results").mkdir()
    for place in places:
        (place / "results").symlink_to(lab.shared / "results")


A_THEN_B = """
        for step in job.supersteps(6):
            wait_for({2: "write", 5: "finish"}.get(step.number, ""))
            if (host, step.number) in (("a", 2), ("b", 3)):
                write("early" if host == "a" else "late")
"""


def deliver_the_early_file_last(lab, job, has_late_file):
    job.wait_for_superstep(1)
    signal_relay(lab, "a", "STOP")
    (lab.shared / "write").touch()
    wait_until(has_late_file, "b's file")
    signal_relay(lab, "a", "CONT")
    (lab.shared / "finish").touch()
    finish(job)


def test_the_later_file_wins_in_a_folder_that_keeps_whole_seconds(lab, launch):
    lab.run(HEAD, "mkfs.ext4", "-q", "-I", "128", "image", "16M")
    lab.run(HEAD, "sh", "-ec", "mkdir results; mount -o loop image results")
    job = launch(A_THEN_B)
    deliver_the_early_file_last(lab, job, lambda: "table" in lab.run(HEAD, "ls", "results"))
    assert lab.run(HEAD, "cat", "results/table") == "late"
    assert "-table" not in lab.run(HEAD, "ls", "-A", "results")


def test_a_late_copy_does_not_replace_what_a_sharing_host_wrote_after_it(lab, launch):
    share_results(lab, lab.work, lab.disk("b"))
    table = lab.work / "results/table"
    deliver_the_early_file_last(lab, launch(A_THEN_B), table.exists)
    assert table.read_text() == "late" and names_in(table.parent) == ["table"]


def test_the_order_holds_between_pods_whatever_the_time_stamps_say(lab, launch):
    body = """
        for epoch in job.supersteps(6):
            for step in epoch.pod.supersteps(20 if job.rank < 3 else 1):
                pass
            if epoch.number == job.rank:
                write(str(job.rank))
                os.utime("results/table", (0, time.time() - 1000 * job.rank))
    """
    finish(launch(body, shape="2x3"))
    assert (lab.work / "results/table").read_text() == "5"
    assert names_in(lab.work / "results") == ["table"]


@pytest.mark.parametrize("write", ["write(host)", "write_unheard(host)"])
def test_a_race_keeps_every_version_and_fails_the_run(lab, launch, write):
    body = f"""
        for step in job.once():
            write("alike", "settings")
            {write}
    """
    for _ in range(2):
        result = launch(body).finish()
        assert result.status == 1 and "different bytes to results/table with" in result.stderr
        versions = [path.read_text() for path in (lab.work / "results").glob("*table")]
        assert sorted(versions) == ["a", "b", "c"]


def test_publish_orders_the_files_of_a_tool_that_is_not_heard(lab, launch):
    body = """
        for step in job.supersteps(3):
            if step.number == job.rank:
                write_unheard(job.rank)
                job.publish("results/table")
    """
    finish(launch(body))
    assert (lab.work / "results/table").read_text() == "2"
    assert names_in(lab.work / "results") == ["table"]


def assert_a_race_of(lab, result, versions):
    assert result.status == 1 and "different bytes to results/table with" in result.stderr
    assert {path.read_text() for path in (lab.work / "results").glob("*table")} == versions


TOOL_OVER_WORKER = """
        for step in job.supersteps(5):
            wait_for({{0: "start", 2: "tool", 4: "finish"}}.get(step.number, ""))
            if (host, step.number) == ("a", 0):
                write("first")
            if (host, step.number) == ("b", 1):
                write("second")
            if (host, step.number) == ("a", 2):
                write_unheard({!r})
                write("", SHARED + "/done")
"""


def open_gates(lab, *names):
    for name in names:
        (lab.shared / name).touch()


@pytest.mark.parametrize("text, is_late", [("third", False), ("third", True), ("first", True)])
def test_a_tools_file_does_not_keep_the_position_of_a_workers(lab, launch, text, is_late):
    open_gates(lab, "start", "finish")
    job = launch(TOOL_OVER_WORKER.format(text))
    table = lab.work / "results/table"
    wait_until(lambda: not is_late or table.exists() and table.read_text() == "second", "a copy")
    open_gates(lab, "tool")
    assert_a_race_of(lab, job.finish(), {"second", text})


def tool_after_b(first, tool):
    return f"""
        for step in job.supersteps(5):
            wait_for({{0: "start", 2: "tool", 4: "finish"}}.get(step.number, ""))
            if (host, step.number) == ("a", 0):
                {first}
            if (host, step.number) == ("b", 1):
                write("second")
            if (host, step.number) == ("c", 1):
                write("", "other")
            if (host, step.number) == ("a", 2):
                subprocess.run(["sh", "-ec", {tool!r}], env={{}}, check=True)
                write("", SHARED + "/done")
    """


@pytest.mark.parametrize(
    "first, text, is_late",
    [
        ("write('first')", "third", False),
        ("write('first')", "third", True),
        ("write('first')", "first", True),
        ("pass", "third", False),
    ],
)
def test_nor_does_it_on_a_host_that_shares_the_launchers_folder(lab, launch, first, text, is_late):
    share_results(lab, lab.work, lab.disk("a"))
    job = launch(tool_after_b(first, f"printf {text} > results/table"))
    job.wait_for(lambda now: now["state"] == "running")
    signal_relay(lab, "b", "STOP")
    open_gates(lab, "start")
    wait_until(lambda: not is_late or (lab.work / "results/other").exists(), "a round")
    open_gates(lab, "tool")
    wait_until((lab.shared / "done").exists, "the tool")
    signal_relay(lab, "b", "CONT")
    open_gates(lab, "finish")
    assert_a_race_of(lab, job.finish(), {"second", text})


@pytest.mark.parametrize("size", [100_000, 21_000_000], ids=["read", "too large to read"])
def test_nor_if_the_tool_keeps_the_size_the_stamp_and_the_start(lab, launch, size):
    tool = f"""touch -r results/table stamp
        printf y | dd of=results/table bs=1 seek={size - 1} conv=notrunc status=none
        touch -r stamp results/table"""
    open_gates(lab, "start", "tool", "finish")
    job = launch(tool_after_b(f"write('x' * {size})", tool))
    assert_a_race_of(lab, job.finish(), {"second", "x" * (size - 1) + "y"})


@pytest.mark.parametrize("has_tool", [True, False])
def test_a_folder_is_sealed_that_is_renamed_behind_an_outward_link(lab, launch, has_tool):
    body = f"""
        for step in job.supersteps(4):
            if (host, step.number) == ("a", 0):
                os.mkdir("far")
                os.symlink("../far", "results/link")
            if (host, step.number) == ("a", 1):
                os.mkdir("far/draft")
                write("first", "link/draft/table")
                os.rename("far/draft", "far/maps")
            if (host, step.number) == ("b", 2):
                os.makedirs("results/link/maps")
                write("second", "link/maps/table")
            if (host, step.number) == ("a", 3) and {has_tool}:
                subprocess.run(["sh", "-c", "printf third > far/maps/table"], env={{}}, check=True)
    """
    result = launch(body).finish()
    assert result.status == has_tool, result.stderr
    versions = {path.read_text() for path in lab.work.glob("results/link/maps/*table")}
    assert versions == ({"second", "third"} if has_tool else {"second"})


def in_turn(*writes):
    """A program in which each (host, statement) has a superstep of its own."""
    return f"""
        os.makedirs("results", exist_ok=True)
        for step in job.supersteps({len(writes)}):
            if host == {writes!r}[step.number][0]:
                exec({writes!r}[step.number][1])
    """


@pytest.mark.parametrize("is_shared", [False, True], ids=["apart", "shared"])
@pytest.mark.parametrize("first", ["write('first')", "pass"])
def test_a_tools_file_from_a_run_without_collect_is_kept(lab, launch, first, is_shared):
    if is_shared:
        share_results(lab, lab.work, lab.disk("a"))
    body = in_turn(("a", first), ("b", "write('second')"), ("a", "write_unheard('third')"))
    finish(launch(body, collect=False))
    assert_a_race_of(lab, launch(body).finish(), {"second", "third"})


def test_it_is_kept_also_if_the_sharing_host_does_not_come_back(lab, launch):
    share_results(lab, lab.work, lab.disk("a"))
    body = in_turn(("b", "write('second')"), ("a", "write_unheard('third')"))
    finish(launch(body, collect=False))
    lab.run("a", "sh", "-ec", "rm -r job/collected-*")
    assert launch(body).finish().status == 1
    assert {path.read_text() for path in lab.work.glob("results/*table")} == {"second", "third"}


@pytest.mark.parametrize("sharing", ["", "a", "b"])
def test_a_run_without_collect_orders_heard_files_and_leaves_old_ones(lab, launch, sharing):
    share_results(lab, lab.work, *map(lab.disk, sharing))
    lab.run("c", "sh", "-ec", "mkdir results; echo yesterday | tee results/map results/old")
    time.sleep(0.1)  # until no stamp can be that of the run
    writes = ("a", "write('early', 'map')"), ("b", "write('late', 'map')")
    body = in_turn(*writes, ("c", "write_unheard('tool')"))
    finish(launch(body, collect=False))
    finish(launch(body))
    folder = lab.work / "results"
    assert {name: (folder / name).read_text() for name in names_in(folder)} == {
        "map": "late",
        "table": "tool",
    }


def test_a_tools_file_from_a_resume_without_collect_replaces_the_copy(lab, launch):
    body = """
        for step in job.once():
            if host == "a":
                write("early")
        for step in job.supersteps(100000):
            if step.observe(lambda: os.path.exists(SHARED + "/tool")):
                break
            time.sleep(0.05)
        for step in job.once():
            if host == "a":
                write_unheard("late")
    """
    job = launch(body)
    job.wait_for_superstep(2)
    os.killpg(job.launcher.pid, signal.SIGINT)
    assert job.finish().status == 75
    open_gates(lab, "tool")
    finish(launch(body, collect=False))
    finish(launch(body))
    assert (lab.work / "results/table").read_text() == "late"


def test_a_file_that_stays_open_replaces_what_was_written_before_its_opening(lab, launch):
    body = """
        for step in job.supersteps(4):
            if (host, step.number) == ("a", 0):
                write("early")
            if (host, step.number) == ("b", 1):
                _log = open("results/table", "w")
            if host == "b" and step.number > 0:
                print(step.number, end="", file=_log, flush=True)
    """
    finish(launch(body))
    assert (lab.work / "results/table").read_text() == "123"
    assert names_in(lab.work / "results") == ["table"]


@pytest.mark.parametrize("sharing", ["", "a", "bc"])
def test_hosts_may_take_turns_at_one_name_in_every_superstep(lab, launch, sharing):
    share_results(lab, lab.work, *map(lab.disk, sharing))
    body = """
        for step in job.supersteps(600):
            if step.number % 3 == job.rank:
                write(str(step.number))
    """
    finish(launch(body, more=["--save-every", "job=10"]))
    assert (lab.work / "results/table").read_text() == "599"
    assert names_in(lab.work / "results") == ["table"]


def test_an_earlier_jobs_file_gives_way_although_its_stamp_is_later(lab, launch):
    body = """
        for step in job.once():
            if job.rank == 0:
                write({!r})
    """
    finish(launch(body.format("first"), name="first"))
    os.utime(lab.work / "results/table", (0, time.time() + 600))
    finish(launch(body.format("second"), name="second"))
    assert (lab.work / "results/table").read_text() == "second"
    assert names_in(lab.work / "results") == ["table"]


def test_what_a_crash_leaves_unheard_loses_to_the_replay(lab, ssh, launch):
    body = """
        for step in job.supersteps(3):
            if job.rank == 0 and step.number == 1:
                if not os.path.exists(SHARED + "/finish"):
                    write_unheard("half")
                    write(host, SHARED + "/writer")
                    wait_for("never")
                write("whole")
            wait_for("back" if step.number == 2 else "")
    """
    job = launch(body, shape="2x3")
    wait_until(
        lambda: (lab.shared / "writer").exists() and (lab.shared / "writer").read_text(),
        "half a file",
    )
    host = (lab.shared / "writer").read_text()
    (lab.shared / "finish").touch()
    lab.power_off(host)
    job.wait_for(lambda now: all(pod["rollbacks"] for pod in now["pods"]))
    lab.power_on(host)
    ssh.serve(host)
    job.wait_for(lambda now: all(pod["protected"] for pod in now["pods"]))
    (lab.shared / "back").touch()
    finish(job)
    assert (lab.work / "results/table").read_text() == "whole"


@pytest.mark.parametrize("gate, starts", [(1, 4), (5, 6)], ids=["before", "after"])
def test_survivors_go_on_only_after_a_crash_before_the_writes_and_the_last_file_wins(
    lab, launch, gate, starts
):
    body = """
        write("", f"{SHARED}/started-{job.rank}-{host}-{os.getpid()}")
        grid = polder.Stencil(job, "grid", (60, 60), 1)
        cells = grid.field(np.int64)
        for step in job.supersteps(6):
            grid.advance(2, lambda part: part.write(cells).fill(1))
            if step.number == 2 + job.rank:
                write(str(job.rank))
            if step.number == GATE:
                os.write(2, b"rank %d has arrived\\n" % job.rank)
                wait_for("back")
    """
    job = launch(body.replace("GATE", str(gate)), more=["--save-every", "job=1000"])
    wait_until(lambda: job.stderr.count("has arrived") == 3, "the gate")
    job.wait_for(lambda now: now["pods"][0]["protected"])
    host = next(lab.shared.glob("started-1-*")).name.split("-")[2]
    lab.power_off(host)
    job.wait_for(lambda now: now["pods"][0]["rollbacks"])
    wait_until(lambda: len([*lab.shared.glob("started-1-*")]) == 2, "the replay")
    (lab.shared / "back").touch()
    finish(job)
    assert (lab.work / "results/table").read_text() == "2"
    assert len([*lab.shared.glob("started-*")]) == starts


def test_a_program_may_empty_the_folder_with_its_manifest(lab, launch):
    body = """
        for step in job.supersteps(3):
            if step.number == 1:
                write("early", f"early-{host}")
                wait_for("empty")
                subprocess.run(["mv", "results", "old"], check=True)
                os.makedirs("results", exist_ok=True)
            if step.number == 2 and host == "b":
                write("late")
    """
    job = launch(body)
    wait_until(lambda: len(list(lab.work.glob("results/early-*"))) == 3, "a round")
    (lab.shared / "empty").touch()
    finish(job)
    assert (lab.work / "results/table").read_text() == "late"


WAYS_TO_EMPTY = {
    "each name": "[os.remove('results/' + name) for name in os.listdir('results')]",
    "rmtree": "shutil.rmtree('results'); os.mkdir('results')",
    "rmdir": "os.remove('results/early-' + host); os.rmdir('results'); os.mkdir('results')",
    "rename": "os.remove('results/early-' + host); os.mkdir('new'); os.rename('new', 'results')",
}


@pytest.mark.parametrize("way", WAYS_TO_EMPTY)
def test_a_program_that_empties_the_folder_does_not_see_the_books(lab, launch, way):
    body = f"""
        import shutil
        for step in job.supersteps(3):
            if step.number == 1:
                write("early", "early-" + host)
                wait_for("empty")
                assert os.listdir("results") == ["early-" + host]
                {WAYS_TO_EMPTY[way]}
            if step.number == 2:
                write("late", "late-" + host)
    """
    job = launch(body)
    wait_until(lambda: len(list(lab.work.glob("results/early-*"))) == 3, "a round")
    open_gates(lab, "empty")
    finish(job)
    files = {
        name: (lab.work / "results" / name).read_text() for name in names_in(lab.work / "results")
    }
    assert files == {f"{when}-{host}": when for when in ("early", "late") for host in "abc"}


@pytest.mark.parametrize(
    "removal, status",
    [
        ("shutil.rmtree(folder)", 0),
        ("subprocess.run(['rm', '-r', folder], check=True)", 0),
        ("os.rename(folder, folder + '.old')", 0),
        ("subprocess.run(['mv', folder, folder + '.old'], env={}, check=True)", 1),
    ],
    ids=["rmtree", "rm", "rename", "somebody else"],
)
def test_a_resumed_program_may_remove_the_launchers_own_folder(lab, launch, removal, status):
    body = f"""
        import shutil
        for step in job.supersteps(100000):
            if step.observe(lambda: os.path.exists(SHARED + "/empty")):
                break
            time.sleep(0.05)
        for step in job.once():
            if host == "a":
                folder = os.path.realpath("results")
                {removal}
                os.mkdir(folder)
        for step in job.once():
            write(host, host)
    """
    share_results(lab, lab.work, lab.disk("a"))
    job = launch(body)
    job.wait_for_superstep(2)
    os.killpg(job.launcher.pid, signal.SIGINT)
    assert job.finish().status == 75
    open_gates(lab, "empty")
    result = launch(body).finish()
    assert result.status == status, result.stderr
    assert names_in(lab.work / "results") == ["a", "b", "c"]


def test_hosts_that_share_a_folder_among_themselves_fill_one_file_together(lab, launch):
    share_results(lab, *map(lab.disk, "abc"))
    body = """
        for step in job.supersteps(20):
            write(str(step.number), f"{job.rank}-{step.number}")
            file = os.open("results/table", os.O_WRONLY | os.O_CREAT)
            os.pwrite(file, b"x", 6 * step.number + job.rank)
            os.close(file)
    """
    finish(launch(body, shape="2x3"))
    assert (lab.work / "results/table").read_text() == "x" * 120
    assert len(names_in(lab.work / "results")) == 121


def test_a_hard_link_has_the_position_at_which_it_is_made(lab, launch):
    body = """
        for step in job.supersteps(3):
            if step.number == job.rank:
                pathlib.Path("table").write_text(str(job.rank))
                os.link("table", "results/table")
    """
    finish(launch(body))
    assert (lab.work / "results/table").read_text() == "2"


@pytest.mark.parametrize(
    "gauges, chosen, status",
    [("12", 0, 1), ("12", 1, 0), ("11", 0, 0)],
    ids=["overwritten", "the later one is chosen", "alike"],
)
def test_a_file_of_a_history_that_is_given_up_is_no_result(lab, launch, gauges, chosen, status):
    body = """
        for step in job.supersteps(100000):
            gauge = step.observe(pathlib.Path(SHARED, "gauge").read_text)
            if gauge == "end":
                break
            if job.rank == 0 and gauge:
                write(gauge)
                write("", SHARED + "/written")
            time.sleep(0.05)
    """

    def run_and_stop(gauge):
        (lab.shared / "gauge").write_text(gauge)
        (lab.shared / "written").unlink(missing_ok=True)
        job = launch(body)
        wait_until(lambda: not gauge or (lab.shared / "written").exists(), "the file")
        job.wait_for_superstep(job.wait_for_superstep(1)["superstep"] + 1)
        os.killpg(job.launcher.pid, signal.SIGINT)
        assert job.finish().status == 75

    def on(hosts, command):
        for host in hosts:
            lab.run(host, "sh", "-ec", command)

    run_and_stop("")
    on([HEAD, *"abc"], "cp -a job backup")
    run_and_stop(gauges[0])
    on([HEAD, *"abc"], "mv job first; mv backup job")
    run_and_stop(gauges[1])
    on(["ab", "c"][chosen], "rm -r job; mv first job")

    (lab.shared / "gauge").write_text("end")
    refusal = launch(body).finish().stderr
    run = re.search(r"Run (\S+) is at superstep \d+ on [ab], [ab]", refusal)
    assert run, refusal
    result = launch(body, more=["--resume-from", run[1]]).finish()
    assert result.status == status, result.stderr
    if status == 1:
        again = launch(body).finish()
        assert again.status == 1 and "has overwritten results/table." in again.stderr
        (lab.work / again.stderr.split()[-1]).touch()
        finish(launch(body))
    assert (lab.work / "results/table").read_text() == gauges[1]
