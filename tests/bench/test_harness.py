"""The harness's own arithmetic: schedules, the names of runs, and figures."""

import pytest

from harness.cli import parse_hosts, with_references
from harness.record import Crash, Mark, Record
from harness.report import CrashCost, compare, crash_cost, measure
from harness.runs import UsageError, parse_run
from harness.schedule import CALM_START_S


def test_every_contender_gets_the_same_faults_however_long_it_may_run():
    ours = parse_run("polder,box,wet,storm,seed=3,limit=100").schedule()
    theirs = parse_run("flat,box,wet,storm,seed=3,limit=900").schedule()
    assert ours == theirs[: len(ours)]
    assert ours != parse_run("polder,box,wet,storm,seed=4,limit=100").schedule()


def test_kestrel_has_its_rates():
    faults = parse_run("polder,box,wet,kestrel,limit=21105").schedule()
    windows = [(fault.at_s - CALM_START_S) // 211 for fault in faults if fault.kind == "crash"]
    assert windows == list(range(100))
    assert (len(faults) - 100) / 21100 == pytest.approx(1.14, rel=0.03)
    assert {fault.seat for fault in faults} == set(range(12))


@pytest.mark.parametrize(
    "text, cause",
    [
        ("polder,box", "not a run"),
        ("polder,crate,wet,none", "no size 'crate'"),
        ("flat,box,paced,none", "no paced contender 'flat'"),
        ("polder,box,wet,none,steps=0", "steps must be"),
        ("polder,box,wet,none,speed=1", "no option 'speed'"),
        ("polder,box,wet,none,shape=4y6", "not a shape"),
        ("unprotected,box,wet,storm", "cannot survive"),
    ],
)
def test_a_bad_run_is_refused_with_its_cause(text, cause):
    with pytest.raises(UsageError, match=cause):
        parse_run(text)


def test_hosts_may_be_ranges():
    assert parse_hosts("a,h[9-11]") == ("a", "h9", "h10", "h11")


def test_runs_of_one_job_share_a_reference():
    runs = [parse_run(f"{name},box,wet,storm") for name in ("polder", "flat")]
    assert with_references(runs) == [parse_run("unprotected,box,wet,none"), *runs]


def test_a_crash_costs_the_time_until_its_pod_is_back_where_it_was():
    steps = [(9.9, 90, 0), (10.2, 100, 0), (10.8, 100, 1), (11, 60, 1), (11.5, 70, 1), (13, 100, 1)]
    marks = [Mark(at_s, 1, step, rollbacks) for at_s, step, rollbacks in steps]
    other_pod = [Mark(10.1, 0, 500, 4)]
    assert crash_cost(Crash(10, 1), marks + other_pod) == CrashCost(10, 1, 1.5, 3)
    assert crash_cost(Crash(10, 1), marks[:4]) == CrashCost(10, 1, None, None)


def test_a_late_report_from_another_machine_does_not_end_a_recovery():
    steps = [(10.2, 100, 0), (11, 60, 1), (11.5, 100, 1), (12, 60, 1), (14, 70, 1), (19, 100, 1)]
    marks = [Mark(at_s, 1, step, rollbacks) for at_s, step, rollbacks in steps]
    assert crash_cost(Crash(10, 1), marks) == CrashCost(10, 1, 4, 9)


def test_goodput_is_against_the_fastest_bare_run_and_digests_are_checked():
    seen = {
        "unprotected,box,wet,none": ("aa", 100),
        "nested,box,wet,none": ("aa", 90),
        "flat,box,wet,none": ("aa", 50),
        "polder,box,wet,storm": ("aa", 120),
        "flat,box,wet,storm": ("bb", 120),
        "nested,box,wet,storm,steps=2500": ("cc", 90),
        "polder,box,wet,kestrel": ("", 0),
    }
    results = [measure(parse_run(text), Record(*end)) for text, end in seen.items()]
    compare(results)
    verdicts = [result.verdict for result in results]
    assert verdicts == ["right"] * 4 + ["WRONG", "unchecked", "FAILED"]
    assert results[3].goodput == 0.75
    assert (results[5].goodput, results[5].step_goodput) == (None, 0.5)


@pytest.mark.parametrize("last_seen_s, step_ms", [(59, 58), (30, 59)])
def test_a_run_that_is_cut_short_has_a_step_time_that_counts_a_hang(last_seen_s, step_ms):
    record = Record(marks=[Mark(1, 0, 10, 0), Mark(last_seen_s, 0, 1010, 0)])
    result = measure(parse_run("flat,box,wet,none,limit=60"), record)
    assert (result.verdict, result.step_ms) == ("UNFINISHED", step_ms)
