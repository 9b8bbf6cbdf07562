"""The harness's own arithmetic: schedules, the names of runs, and figures."""

import pytest

from harness.cli import parse_hosts
from harness.record import Crash, Mark, Record, Replay
from harness.report import CrashCost, compare, crash_cost, crash_parts, measure
from harness.rounds import in_rounds, with_references
from harness.runs import UsageError, parse_run
from harness.schedule import CALM_START_S
from harness.table import as_table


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
    assert with_references(runs) == [parse_run("unprotected,box,wet,none,rounds=1"), *runs]


def test_programs_get_their_defaults_and_what_a_run_adds():
    flood = "--synthetic wet --cells 17000 --steps 5000"
    assert parse_run("polder,quarter,wet,none").program() == f"polder-flood {flood}".split()
    run = parse_run("polder,quarter,wet,none,exchange=500,--seed=3,-v,A=b=c")
    assert run.program() == f"polder-flood {flood} --exchange-every 500 --seed=3 -v".split()
    assert run.environment == "A=b=c"
    assert parse_run("nested,quarter,wet,none,ranks=1").pods == 48


def test_rounds_reverse_the_order_and_share_a_new_seed():
    texts = ["polder,box,wet,storm,seed=7", "nested,box,wet,storm,seed=7"]
    runs = [parse_run(text) for text in [*texts, "flat,box,wet,storm,seed=7,rounds=1"]]
    order = " ".join(f"{run.contender}{run.seed}" for run in in_rounds(runs, 2, 1))
    assert order == "roofline1 polder7 nested7 flat7 roofline1 nested8 polder8 roofline1"


def test_a_replay_belongs_to_the_last_crash_of_its_pod_before_it():
    crashes = [Crash(2, 1), Crash(10, 1), Crash(10.25, 0), Crash(12, 1)]
    assert crash_parts(crashes, [Replay(14, 1, 0.25, 1, 2)]) == [
        {"detection": 0.75, "fetch": 0.25, "restart": 1, "replay": 2, "in all": 4}
    ]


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


def test_a_burst_crashes_one_machine_of_every_pod():
    run = "polder,box,wet,none,burst=9"
    assert [fault.seat // 3 for fault in parse_run(run).schedule()] == [0, 1, 2, 3]
    assert [fault.seat % 4 for fault in parse_run(run + ",agents=2").schedule()] == [0, 1, 2, 3]


def test_digests_are_checked_against_calm_runs_or_other_contenders():
    seen = {
        "unprotected,box,wet,none": ("aa", "right"),
        "nested,box,wet,none": ("aa", "right"),
        "polder,box,wet,storm": ("aa", "right"),
        "flat,box,wet,storm": ("bb", "WRONG"),
        "nested,box,wet,storm,steps=2500": ("cc", "unchecked"),
        "polder,box,wet,kestrel": ("", "FAILED"),
        "polder,box,wet,storm,build=old": ("dd", "unchecked"),
        "polder,box,basin,storm": ("ee", "right"),
        "nested,box,basin,storm": ("ee", "right"),
        "polder,box,basin,storm,steps=9": ("ff", "WRONG"),
        "polder,box,basin,storm,steps=9,seed=2": ("00", "WRONG"),
    }
    results = [measure(parse_run(text), Record(end[0], 9)) for text, end in seen.items()]
    compare(results)
    assert [result.verdict for result in results] == [end[1] for end in seen.values()]


def test_each_round_has_its_own_lead_share_and_goodput():
    texts = [f"{name},box,wet,storm,cells=1000" for name in ("polder", "nested", "flat")]
    texts.append("unprotected,box,wet,none,cells=1000,steps=1000,rounds=1")
    records = iter(
        [Record(kernel_rates=[0.4e9, 0.4e9])]
        + [Record("aa", 10), Record("aa", 15), Record("aa", 30), Record("bb", 1.5)]
        + [Record(kernel_rates=[0.6e9, 0.6e9])]
        + [Record("aa", 22), Record("aa", 40), Record("aa", 20)]
        + [Record(kernel_rates=[0.1e9, 0.7e9])]
    )
    results = [measure(run, next(records)) for run in in_rounds([*map(parse_run, texts)], 2, 1)]
    compare(results)
    rows = [" ".join(line.split()) for line in as_table(results)]
    assert rows[2:7] == [
        "wall,s start step,ms lead by wall roof,ms share goodput digest",
        "polder,storm #1 10.0 0.0 2.000 1.50 1.50 1.00 50% 75% aa right 0 pauses, 0 crashes",
        "polder,storm #2 20.0 0.0 4.000 1.10 1.10 1.00 25% 38% aa right 0 pauses, 0 crashes",
        "median 15.0 0.0 3.000 1.30 1.30 1.00 38% 56%",
        "worst 20.0 0.0 4.000 1.10 1.10 1.00 25% 38%",
    ]


def test_polders_supersteps_are_not_taken_for_steps():
    marks = [Mark(0.9, 0, 0, 0), Mark(1, 0, 0, 0), Mark(1.1, 0, 3, 0), Mark(9, 0, 40, 0)]
    result = measure(parse_run("polder,box,wet,none"), Record("aa", 11, marks=marks))
    assert (result.start_s, result.step_ms) == (1, 2)


@pytest.mark.parametrize("last_seen_s, step_ms", [(59, 58), (30, 59)])
def test_a_run_that_is_cut_short_has_a_step_time_that_counts_a_hang(last_seen_s, step_ms):
    record = Record(marks=[Mark(1, 0, 10, 0), Mark(last_seen_s, 0, 1010, 0)])
    result = measure(parse_run("flat,box,wet,none,limit=60"), record)
    assert (result.verdict, result.step_ms) == ("UNFINISHED", step_ms)
