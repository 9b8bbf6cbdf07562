"""Results, and the books of `--collect`, that are deleted on a host before they have been sent."""

import shutil

import pytest

from launch import test_result_order as order
from launch.collected import names_in
from launch.remote_processes import signal_relay
from local_cluster import wait_until

finish, host_letters, launch, ssh = order.finish, order.host_letters, order.launch, order.ssh


def start_writing(lab, launch, then="pass", again=False):
    """Host a writes `table` and cannot send it. The job waits in the next superstep."""
    body = f"""
        import shutil
        for step in job.supersteps(5):
            wait_for({{2: "write", 3: "finish"}}.get(step.number, ""))
            if (host, step.number) == ("a", 2):
                write("a's")
            if (host, step.number) == ("a", 3):
                {then}
    """
    job = launch(body)
    if again:
        return job
    job.wait_for_superstep(1)
    signal_relay(lab, "a", "STOP")
    (lab.shared / "write").touch()
    wait_until((lab.disk("a") / "results/table").exists, "the file")
    return job


def manifests_on(lab, host):
    return list(lab.disk(host).glob("results/.polder-results-*/host/*/manifest"))


def wait_for_entry(lab, host, name):
    wait_until(lambda: any(name in one.read_bytes() for one in manifests_on(lab, host)), "an entry")


def go_on(lab):
    (lab.shared / "finish").touch()
    signal_relay(lab, "a", "CONT")


@pytest.mark.parametrize("is_entered", [False, True])
@pytest.mark.parametrize("deleted", ["results/table", "results"])
def test_a_result_that_somebody_else_deletes_is_missed(lab, launch, deleted, is_entered):
    job = start_writing(lab, launch)
    if is_entered:
        wait_for_entry(lab, "a", b"table")
    lab.run("a", "sh", "-c", f"mv {deleted} trash; rm -r trash")
    go_on(lab)
    result = job.finish()
    assert result.status == 1 and "results/table was changed or removed" in result.stderr


@pytest.mark.parametrize(
    "removal",
    [
        "os.remove('results/table')",
        "shutil.rmtree('results')",
        "os.system('rm -r results')",
        "os.rename('results', 'earlier')",
    ],
)
def test_the_job_may_delete_its_own(lab, launch, removal):
    job = start_writing(lab, launch, f"{removal}; os.makedirs('results', exist_ok=True)")
    wait_for_entry(lab, "a", b"table")
    (lab.shared / "finish").touch()
    wait_until(lambda: not (lab.disk("a") / "results/table").exists(), "the removal")
    go_on(lab)
    finish(job)
    assert names_in(lab.work / "results") == []


def test_a_tool_that_is_not_heard_excuses_no_deletion(lab, launch):
    job = start_writing(lab, launch, "subprocess.run(['true'], env={}); write('', 'ran')")
    wait_for_entry(lab, "a", b"table")
    (lab.shared / "finish").touch()
    wait_until((lab.disk("a") / "results/ran").exists, "the tool")
    (lab.disk("a") / "results/table").unlink()
    go_on(lab)
    result = job.finish()
    assert result.status == 1 and "results/table was changed or removed" in result.stderr


def test_a_removal_by_a_tool_that_is_not_heard_can_be_waived(lab, launch):
    job = start_writing(lab, launch, "subprocess.run(['rm', 'results/table'], env={})")
    wait_for_entry(lab, "a", b"table")
    (lab.shared / "finish").touch()
    wait_until(lambda: not (lab.disk("a") / "results/table").exists(), "the removal")
    go_on(lab)
    result = job.finish()
    assert result.status == 1 and "results/table was changed or removed" in result.stderr
    (lab.work / result.stderr.split()[-1]).touch()
    finish(start_writing(lab, launch, "subprocess.run(['rm', 'results/table'], env={})", True))


def test_a_result_that_has_arrived_may_be_deleted_on_its_host(lab, launch):
    job = start_writing(lab, launch)
    signal_relay(lab, "a", "CONT")
    wait_until((lab.work / "results/table").exists, "the copy")
    (lab.disk("a") / "results/table").unlink()
    go_on(lab)
    finish(job)
    assert (lab.work / "results/table").read_text() == "a's"


def test_a_deleted_manifest_makes_no_file_the_jobs(lab, launch):
    (lab.disk("a") / "results").mkdir()
    (lab.disk("a") / "results/yesterday").write_text("old")
    job = start_writing(lab, launch)
    wait_for_entry(lab, "a", b"table")
    shutil.move(manifests_on(lab, "a")[0].parents[2], lab.disk("a") / "trash")
    go_on(lab)
    finish(job)
    assert names_in(lab.work / "results") == ["table"]


@pytest.mark.parametrize("first, last", [("x", "x/y/z"), ("x/y/z", "x")])
def test_a_name_may_change_between_file_and_folder(lab, launch, first, last):
    body = f"""
        for step in job.supersteps(4):
            wait_for({{2: "change"}}.get(step.number, ""))
            if host == "a" and step.number in (1, 2):
                name = {first!r} if step.number == 1 else {last!r}
                os.system(f"rm -rf results/x; mkdir -p $(dirname results/{{name}})")
                write(str(step.number), name)
    """
    job = launch(body)
    wait_until((lab.work / "results" / first).exists, "the first copy")
    (lab.shared / "change").touch()
    finish(job)
    assert (lab.work / "results" / last).read_text() == "2"


def test_the_last_bytes_of_an_open_result_are_missed(lab, launch):
    body = """
        for step in job.supersteps(4):
            wait_for({2: "go on"}.get(step.number, ""))
            if host == "a" and step.number == 0:
                log = os.open("results/log", os.O_WRONLY | os.O_CREAT)
            if host == "a" and step.number == 2:
                os.write(log, b"last")
                subprocess.run(["rm", "results/log"], env={}, check=True)
    """
    job = launch(body)
    wait_until((lab.work / "results/log").exists, "the first copy")
    (lab.shared / "go on").touch()
    assert job.finish().status == 1


ON_EACH_HOST = """
        for step in job.supersteps(2):
            os.makedirs("results", exist_ok=True)
            write("x", host)
"""


def test_a_result_that_is_deleted_after_a_run_without_collect_is_missed(lab, launch):
    finish(launch(ON_EACH_HOST, collect=False))
    (lab.disk("a") / "results/a").unlink()
    assert launch(ON_EACH_HOST).finish().status == 1


def test_a_run_without_collect_may_remove_its_own(lab, launch):
    body = """
        for step in job.supersteps(6):
            os.makedirs("results", exist_ok=True)
            write("x", f"{host}.draft")
            os.rename(f"results/{host}.draft", f"results/{host}{step.number}")
            if step.number > 0:
                os.remove(f"results/{host}{step.number - 1}")
    """
    finish(launch(body, collect=False))
    finish(launch(body))
    assert names_in(lab.work / "results") == ["a5", "b5", "c5"]


def test_a_result_that_is_restored_after_a_run_without_collect_arrives(lab, launch):
    finish(launch(ON_EACH_HOST, collect=False))
    lab.run("a", "sh", "-ec", "cp -a results backup; rm -r results; mv backup results")
    finish(launch(ON_EACH_HOST))
    assert names_in(lab.work / "results") == ["a", "b", "c"]
