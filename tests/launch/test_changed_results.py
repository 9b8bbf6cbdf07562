"""Results that somebody else changes on a host, and those that the job's own tools change."""

import pytest

from launch import test_result_order as order
from launch.collected import names_in
from local_cluster import wait_until

finish, host_letters, launch, ssh = order.finish, order.host_letters, order.launch, order.ssh
open_gates = order.open_gates


def program(first="write('good')", then="pass"):
    """Host a acts, passes a boundary and waits."""
    return f"""
        for step in job.supersteps(4):
            if (host, step.number) == ("a", 0):
                {first}
            if (host, step.number) == ("a", 1):
                write("", SHARED + "/waiting")
                wait_for("go on")
                {then}
    """


def wait_for_copy(lab, text="good"):
    copy = lab.work / "results/table"
    wait_until((lab.shared / "waiting").exists, "the boundary")
    wait_until(lambda: copy.exists() and copy.read_text() == text, "the copy")


def versions(lab):
    return {path.name: path.read_text() for path in lab.work.glob("results/*table")}


def end_with_a_change(lab, job):
    open_gates(lab, "go on")
    result = job.finish()
    assert result.status == 1 and "results/table was changed on its host" in result.stderr
    return result


@pytest.mark.parametrize(
    "first, damage, left",
    [
        ("write('good')", ": > table", ""),
        ("write('good')", "printf evil > new; mv new table", "evil"),
        ("write('good'); subprocess.run(['true'], env={})", "sleep .2; printf ! >> table", "good!"),
    ],
    ids=["emptied", "replaced", "after a tool"],
)
def test_a_change_by_somebody_else_leaves_both_versions(lab, launch, first, damage, left):
    job = launch(program(first))
    wait_for_copy(lab)
    lab.run("a", "sh", "-ec", f"cd results; {damage}")
    end_with_a_change(lab, job)
    both = {"table": "good", ".polder-changed-1-table": left}
    assert versions(lab) == both
    again = end_with_a_change(lab, launch(program(first)))
    (lab.work / again.stderr.split()[-1]).touch()
    finish(launch(program(first)))
    assert versions(lab) == both


APPEND = "os.system('printf {} >> results/table')"
HOLD = "_log = open('results/table', 'a'); print(end='good', file=_log, flush=True)"


@pytest.mark.parametrize(
    "first, then",
    [(APPEND.format("good"), APPEND.format("more")), (HOLD, "_log.write('more'); _log.close()")],
    ids=["opened again", "held open"],
)
def test_an_append_does_not_hide_that_a_log_was_emptied(lab, launch, first, then):
    job = launch(program(first, then))
    wait_for_copy(lab)
    (lab.disk("a") / "results/table").write_text("")
    end_with_a_change(lab, job)
    assert versions(lab) == {"table": "good", ".polder-changed-1-table": "more"}


def test_a_change_before_the_first_copy_is_named(lab, launch):
    job = launch(program())
    wait_until((lab.shared / "waiting").exists, "the boundary")
    (lab.disk("a") / "results/table").write_text("evil")
    end_with_a_change(lab, job)
    assert versions(lab).get("table") != "evil"
    assert versions(lab)[".polder-changed-1-table"] == "evil"


@pytest.mark.parametrize(
    "then",
    [
        "write('last')",
        "write_unheard('last')",
        "log = open('results/table', 'a'); log.truncate(0); log.write('last'); log.close()",
        "os.remove('results/table'); " + APPEND.format("last"),
        "write_unheard('la'); " + APPEND.format("st"),
        "os.system('env -i sh -c \"printf last > results/table\"')",
        "write('last', SHARED + '/told'); wait_for('done'); job.publish('results/table')",
    ],
    ids=["a worker", "a tool", "cut", "rotated", "a tool and an append", "env -i", "published"],
)
def test_the_job_may_change_its_own(lab, launch, then):
    job = launch(program(then=then))
    wait_for_copy(lab)
    open_gates(lab, "go on")
    if "publish" in then:
        (lab.disk("a") / "results/table").write_text("last")
        updated = next(lab.disk("a").glob("results/.polder-results-*/host/*/updated"))
        for _ in range(2):
            before = updated.read_bytes()
            wait_until(lambda: updated.read_bytes() != before, "an update")
        assert versions(lab) == {"table": "good"}
        open_gates(lab, "done")
    finish(job)
    assert versions(lab) == {"table": "last"} and names_in(lab.work / "results") == ["table"]
