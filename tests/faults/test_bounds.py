"""Programs with little state that would take much memory or disk if nothing held them back."""

import os
import time
from pathlib import Path

from local_cluster import program, wait_until
from scripted import PYTHON_ENV, script

MIB = 1 << 20
BUDGET_MIB = 16
AGENT_MIB = 40  # with no state and no log
NO_SAVES = "--save-every job=1000000 --save-every pod=1000000"


def agent_mib(machine):
    fields = dict(
        line.split(":", 1)
        for line in Path(f"/proc/{machine['pid']}/status").read_text().splitlines()
    )
    return sum(int(fields[name].split()[0]) for name in ("RssAnon", "RssShmem")) >> 10


def assert_agents_stay_within(job, most_mib, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        status = job.wait_for(lambda status: status["state"] == "running")
        assert max(map(agent_mib, status["machines"])) <= most_mib
        time.sleep(0.2)


def test_a_worker_with_no_sources_waits_for_its_pod(start_job, tmp_path):
    body = """
        import time
        strips = polder.Layout(np.s_[:3, :16384], [[1, 2], []])
        field = job.array("field", strips, np.int64, [(1, 0), 0], polder.Access.CLOSED)
        for epoch in job.once():
            for step in epoch.pod.supersteps():
                time.sleep(0.1 if job.rank == 2 else 0)
                noise = np.random.default_rng(step.number).integers(2**62, size=16384)
                step.overwrite(field)[...] = noise
    """
    options = f"--shape 1x3 --local 3 --log-budget {BUDGET_MIB}MiB"
    job = start_job(options, *script(tmp_path, body), env=PYTHON_ENV)
    assert_agents_stay_within(job, AGENT_MIB + 4 * BUDGET_MIB, 15)


def test_a_slow_receiver_keeps_to_its_own_budget(start_job, tmp_path):
    body = """
        import time
        cells, closed = 3 * 2**16, polder.Access.CLOSED
        block = job.pod_array("block", cells, np.int64, access=closed)
        inbox = job.pod_array("inbox", 6 * cells, np.int64, access=closed)
        for pod in range(1, 6):
            place = inbox.part(np.s_[pod * cells : (pod + 1) * cells], 0)
            job.transfer(0, block.part(np.s_[:], pod), place)
        for step in job.supersteps():
            time.sleep(1 if job.rank < 3 else 0)
            noise = np.random.default_rng(step.number).integers(2**62, size=2**16)
            step.overwrite(block)[...] = noise
    """
    options = f"--shape 6x3 --local 18 --log-budget {2 * BUDGET_MIB}MiB --dead-after 5"
    job = start_job(options, *script(tmp_path, body), env=PYTHON_ENV)
    assert_agents_stay_within(job, AGENT_MIB + 5 * 5 + 2 * BUDGET_MIB, 15)


def test_short_messages_count_with_their_overhead(start_job, tmp_path):
    body = """
        post = job.mailbox("post", np.int64)
        for step in job.supersteps():
            step.receive(post)
            for rank in range(job.ranks):
                step.send(post, rank, step.number)
    """
    options = f"--shape 2x24 --local 6 --log-budget 4MiB {NO_SAVES} --dead-after 5"
    job = start_job(options, *script(tmp_path, body), env=PYTHON_ENV)
    at_first = max(map(agent_mib, job.wait_for_superstep(2)["machines"]))
    assert_agents_stay_within(job, at_first + 2 * 4, 30)


def test_a_halo_of_zeros_takes_no_memory(run_script):
    result = run_script(
        """
        def peak_mib():
            return int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) >> 10

        cells = job.array("cells", (2**15, 2**15), np.float64, 1, polder.Access.CLOSED)
        before = peak_mib()
        y, x = (span.start + 9 for span in job.tile(cells))
        for step in job.supersteps(3):
            step.update(cells, np.s_[y : y + 1, x : x + 1])[9, 9] += 1
        job.print(peak_mib() - before)
        """
    )
    assert max(map(int, result.stdout.split())) < 30, result.stderr


def test_a_long_history_is_cut_back(start_job):
    command = "--shape 3 --local 3", program("hoarder"), "points", 1, 10**9
    job = start_job(*command)
    job.wait_for_superstep(2)
    job.kill()
    os.truncate(job.directory / "events.jsonl", 200 * MIB)
    again = start_job(*command, directory=job.directory)
    history = job.directory / "events.jsonl"
    wait_until(lambda: history.stat().st_size < 40 * MIB, "the cut", seconds=60)
    assert sum(file.stat().st_size for file in job.directory.glob("events*")) < 40 * MIB
    kinds = [event["kind"] for event in again.events()]
    assert kinds[0] == "cut" and kinds.count("plan") == 2


def test_arrays_of_mixed_sizes_share_their_mappings(run_script):
    result = run_script(
        """
        def mappings():
            return len(open("/proc/self/maps").readlines())

        before = mappings()
        sizes = [600_000, 10] * 500
        arrays = [job.array(f"array {at}", size, np.int64) for at, size in enumerate(sizes)]
        for step in job.once():
            for array in arrays:
                (span,) = job.tile(array)
                step.write(array, np.s_[span.start : span.start + 1])[0] = 1
        job.print(mappings() - before)
        """,
        shape="2",
    )
    assert result.status == 0 and max(map(int, result.stdout.split())) < 100, result
