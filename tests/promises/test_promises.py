"""The promises hold under faults, and the checker notices when a history says otherwise."""

import copy
import dataclasses
import os
from pathlib import Path

import pytest

from local_cluster import SANITIZER, program
from promises.campaign import play
from promises.check import Checker
from promises.clocks import Clock
from promises.drive import drive
from promises.history import Fault
from promises.nest import Workload
from promises.record import Setup

FLAGS = ["--save-every", "pod=7", "--save-every", "job=3"]


def run(root, workload, plan, cluster=False, flags=(), **more):
    setup = Setup(workload, Path(program("polder")).parent, 0.5 if cluster else 0.1, **more)
    return drive(setup, root, plan, [*FLAGS, *flags], cluster)


def kinds(history):
    return {fault.kind for each in history.runs for fault in each.faults}


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    plan = ["pause", "freeze_at_save", "lose_one_in_every_pod", "power_cut", "kill_worker"]
    return run(tmp_path_factory.mktemp("promises"), Workload("2x2x3", 1, 24, 30, 15), plan)


def test_promises_hold_on_one_host(recorded):
    checker = Checker(recorded)
    assert checker.violations() == {}
    assert kinds(recorded) == {"pause", "crash", "power-cut", "kill-worker"}
    assert checker.counts["replayed"] > 0 and checker.counts["resumes"] == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_promises_hold_through_cuts(tmp_path):
    history = run(tmp_path, Workload("2x3", 2, 20, 30, 15), ["short_cut", "long_cut"], cluster=True)
    assert Checker(history).violations() == {}
    assert len(history.runs) == 2


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.skipif(bool(SANITIZER), reason="a sanitizer must be preloaded first")
def test_promises_hold_through_swaps(tmp_path):
    plan = ["swap", "crash_in_a_swap"]
    history = run(tmp_path, Workload("3x3", 4, 50, 30, 15), plan, cluster=True, slowable=True)
    checker = Checker(history)
    assert checker.violations() == {}
    assert checker.counts["swaps"] > 0 and kinds(history) == {"slow", "crash"}


def test_promises_hold_for_halos_and_transfers_past_the_log_budget(tmp_path):
    workload = Workload("2x8", 3, 16, 30, 15, "tiler", width=600)
    plan = ["freeze_at_save", "lose_one_in_every_pod"]
    checker = Checker(run(tmp_path, workload, plan, flags=["--log-budget", "16KiB"]))
    assert checker.violations() == {}
    assert checker.counts["replayed"] > 0


@pytest.mark.parametrize(
    "workload, count",
    [
        (Workload("2x3", 5, 12, 30, 15, "shifter", width=600), "replayed"),
        (Workload("2x6", 6, 40, 25, 30, "ripple", width=200), "boxes moved"),
        pytest.param(Workload("2x3", 1014, 40, 25, 10, "ripple", 100), "boxes moved", id="links"),
        pytest.param(Workload("2x3", 2022, 40, 25, 10, "ripple", 100), "boxes moved", id="torus"),
        pytest.param(Workload("2x3", 3012, 40, 25, 10, "ripple", 100), "boxes moved", id="reads"),
        pytest.param(
            Workload("2x3", 7, 120, 0, 0, "flood", width=97),
            "frames read early",
            marks=pytest.mark.long,
        ),
    ],
    ids=lambda value: getattr(value, "program", ""),
)
def test_promises_hold_while_values_are_observed_and_cells_move(tmp_path, workload, count):
    setup = Setup(workload, Path(program("polder")).parent)
    checker = play(setup, tmp_path, ["crashes_at_a_save", "stop"], ["--save-every", "job=1"])
    assert checker.violations() == {}
    assert checker.counts[count] > 0 and checker.counts["rollbacks"] >= 2
    assert checker.counts["resumes"] > 0


def test_a_clock_is_corrected_between_and_beyond_its_measurements():
    clock = Clock([(10, 1), (20, 3)])
    assert [clock.corrected(time) for time in (5, 15, 25)] == [4, 13, 22]


def last_worker(history):
    return max(history.runs[-1].incarnations, key=lambda worker: len(worker.records))


def change_word(history, position, change):
    records = last_worker(history).records
    words = list(records[-2].words)
    words[position] = change(words[position])
    records[-2] = records[-2]._replace(words=tuple(words))


def stale_read(history):
    change_word(history, -2, lambda _: last_worker(history).records[-3].words[-2])


def add_applied_twice(history):
    totals = list(dict.fromkeys(record.words[0] for record in last_worker(history).records))
    change_word(history, 0, lambda total: (total + totals[-1] - totals[-2]) % 2**32)


def skipped_superstep(history):
    del last_worker(history).records[-1]


def saved_too_early(history):
    history.runs[0].samples[0].pod_saved[0] = 10**6


def job_saved_too_early(history):
    history.runs[0].samples[0].saved = 10**6


def rollback_of_an_unhurt_pod(history):
    first = history.runs[0]
    first.faults = [f for f in first.faults if f.kind != "crash" or first.pod_of(f) != 0]
    worker = next(worker for worker in first.incarnations if worker.rank == 0)
    first.incarnations.append(dataclasses.replace(worker, born=worker.born + 0.001))


def move_of_an_unhurt_pod(history):
    first = history.runs[0]
    first.faults = []
    worker = next(worker for worker in first.incarnations if worker.rank == 0)
    in_pod = [record for record in worker.records if record.words[3]]  # only these read views
    first.incarnations = [worker, dataclasses.replace(worker, records=in_pod[-1:])]
    first.events = [{"kind": "restart", "pod": 0, "time": worker.born}]


def move_that_repeats_finished_steps(history):
    first = history.runs[0]
    worker = next(worker for worker in first.incarnations if worker.rank == 0)
    first.seats = [(0, {"leaving": 0})]
    first.faults = [Fault("drain", "leaving", worker.born - 1)]
    first.incarnations = [worker, worker]
    first.events = [{"kind": "restart", "pod": 0, "time": worker.born}]


def needless_restart_after_a_move(history):
    move_of_an_unhurt_pod(history)
    first = history.runs[0]
    born = first.incarnations[0].born
    first.seats = [(0, {"leaving": 0})]
    first.faults = [Fault("drain", "leaving", born - 9)]
    first.events = [
        {"kind": kind, "pod": 0, "time": time, "view": view, "text": "the same seats"}
        for view, time in [(1, born - 8), (2, born)]
        for kind in ("view", "restart")
    ]


def move_that_goes_back_for_one_step(history):
    """Its successor would pass for a move in the middle of a replay."""
    move_that_repeats_finished_steps(history)
    workers = history.runs[0].incarnations
    in_pod = [record for record in workers[0].records if record.words[3]]
    workers[1] = dataclasses.replace(workers[0], records=in_pod[:1])


def sound_swap(history):
    """Leaves in the first run only a swap in pod 0, and gives its slow, view and restart events."""
    move_of_an_unhurt_pod(history)
    first = history.runs[0]
    born = first.incarnations[0].born
    first.faults = [Fault("slow", "b", born - 5)]
    first.events = [
        {"kind": "view", "pod": 0, "time": born - 9, "view": 0, "text": "pod 0 runs on a, b, c"},
        {"kind": "slow", "pod": 0, "time": born - 1, "text": "b was 9 times as slow"},
        {"kind": "view", "pod": 0, "time": born - 1, "view": 1, "text": "pod 0 runs on a, d, c"},
        {"kind": "restart", "pod": 0, "time": born, "view": 1},
    ]
    return first.events[1:]


def test_checker_accepts_a_sound_swap(recorded):
    history = copy.deepcopy(recorded)
    sound_swap(history)
    checker = Checker(history)
    assert [*checker.isolation(history.runs[0]), *checker.swaps(history.runs[0])] == []


def test_checker_accepts_a_swap_whose_workers_start_just_before_a_crash(recorded):
    history = copy.deepcopy(recorded)
    restart, first = sound_swap(history)[2], history.runs[0]
    first.faults.append(Fault("crash", "c", restart["time"] + 0.03))
    first.events.append({"kind": "rollback", "pod": 0, "time": restart["time"] + 0.2, "view": 2})
    restart["time"] -= 0.3
    assert list(Checker(history).isolation(first)) == []


def rollback_soon_after_a_swap(history):
    restart = sound_swap(history)[2]
    history.runs[0].events.append({"kind": "rollback", "pod": 0, "time": restart["time"] + 0.01})
    restart["time"] -= 0.3


def rollback_logged_late_after_a_swap(history):
    sound_swap(history)
    first = history.runs[0]
    again = dataclasses.replace(first.incarnations[1], born=first.incarnations[1].born + 9)
    first.incarnations[1].born += 0.01
    first.incarnations.append(again)
    first.events.append({"kind": "rollback", "pod": 0, "time": again.born + 0.1})


def crash_after_a_swap(history):
    """Of the machine that left, which a status had unlisted."""
    view, first = sound_swap(history)[1], history.runs[0]
    first.faults.append(Fault("crash", "b", view["time"] + 0.3))
    first.seats = [(0, {"a": 0, "b": 0}), (view["time"] + 0.1, {"a": 0})]
    first.seats.append((view["time"] + 0.2, {"b": 0}))  # its own status lags
    first.samples[-1].time = view["time"] + 9


def test_checker_accepts_a_crash_after_a_swap(recorded):
    history = copy.deepcopy(recorded)
    crash_after_a_swap(history)
    assert list(Checker(history).detection(history.runs[0])) == []


def crash_after_a_swap_that_no_status_shows(history):
    crash_after_a_swap(history)
    del history.runs[0].seats[1]


def swap_that_rolls_back(history):
    sound_swap(history)[2]["kind"] = "rollback"


def swap_that_repeats_finished_steps(history):
    sound_swap(history)
    workers = history.runs[0].incarnations
    workers[1] = workers[0]


def swap_that_restarts_another_pod(history):
    sound_swap(history)[0]["pod"] = 1


def swap_that_restarts_twice(history):
    restart = sound_swap(history)[2]
    history.runs[0].events.insert(-1, restart | {"time": restart["time"] - 0.5})


def swap_of_the_wrong_machine(history):
    sound_swap(history)[1]["text"] = "pod 0 runs on a, b, d"


def swap_with_no_spare(history):
    sound_swap(history)[1]["text"] = "pod 0 runs on a, a, c"


def rollback_soon_after_a_repair(history):
    move_of_an_unhurt_pod(history)
    first = history.runs[0]
    crash = Fault("crash", "lost", first.incarnations[0].born - 3.5)
    first.faults, first.events = [crash], []
    first.seats = [(0, {"lost": 0}), (crash.time + 2.9, {"spare": 0})]
    first.samples = [dataclasses.replace(first.samples[-1], time=crash.time + 2.9, repaired={0})]


def crash_that_goes_unnoticed(history):
    first = history.runs[0]
    crash = next(fault for fault in first.faults if fault.kind == "crash")
    first.seats = [(time + 5 * (time > crash.time), seats) for time, seats in first.seats]


def stall_during_a_crash_elsewhere(history):
    first = history.runs[0]
    worker = next(worker for worker in first.incarnations if worker.rank == 0)
    first.faults = [Fault("crash", "elsewhere", r.time + r.turn) for r in worker.records]
    worker.records = [record._replace(time=record.time + record.turn) for record in worker.records]


def stall_of_a_whole_pod(history):
    """Its members come into each loop as late as one another, which excuses nothing."""
    first = history.runs[0]
    first.incarnations = [worker for worker in first.incarnations if worker.rank < 3]
    for worker in first.incarnations:
        worker.records = [record._replace(time=record.turn) for record in worker.records]
    first.faults = [Fault("crash", "elsewhere", r.time) for r in first.incarnations[0].records]


def stall_of_a_read_that_begins_a_loop(history):
    """Rank 0 waits for the answer, and rank 1 waits for rank 0."""
    first = history.runs[0]
    first.incarnations = [next(w for w in first.incarnations if w.rank == rank) for rank in (0, 1)]
    turns = Checker(history).oracle.turns[0]
    second = next(number for number, turn in enumerate(turns) if turn.inner)
    for worker in first.incarnations:
        late_from = second - 1 + worker.rank
        delay = 0.9 + 0.1 * worker.rank
        worker.records = [r._replace(time=delay * (r.turn >= late_from)) for r in worker.records]
    first.faults = [Fault("crash", "elsewhere", 0)]


@pytest.mark.parametrize(
    "doctor, excused", [(stall_of_a_read_that_begins_a_loop, True), (stall_of_a_whole_pod, False)]
)
def test_closed_arrays_excuse_only_the_wait_for_a_podmate(recorded, doctor, excused):
    history = copy.deepcopy(recorded)
    doctor(history)
    checker = Checker(history)
    checker.oracle.reads_other_pods = False
    assert any(checker.progress(history.runs[0])) != excused


def rollback_event_with_no_fault(history):
    history.runs[0].faults = []


def rollback_event_behind_a_save(history):
    first = history.runs[0]
    first.events.insert(
        0, {"kind": "save", "pod": 0, "time": 0, "job_superstep": 99, "superstep": 0}
    )


def resume_behind_its_save(history):
    for sample in history.runs[-1].samples:
        sample.resumed_from = 10**6


def cut_that_loses_a_save_in_memory(history):
    first = history.runs[0]
    first.faults = [Fault("cut", "host", first.start, beyond=True)]
    first.samples[-1].saved = 10**6


def needless_halt(history):
    history.runs[0].faults = [fault for fault in history.runs[0].faults if not fault.beyond]


def wrong_exit_status(history):
    history.runs[-1].exits["host"] = 75


def wrong_exit_status_after_a_return(history):
    wrong_exit_status(history)
    last = history.runs[-1]
    last.faults.append(Fault("crash", "host", last.joined["host"] - 1))


def lost_job_save(history):
    history.runs[0].samples[-1].job_save = 10**6


def halt_names_another_save(history):
    history.runs[0].exits["host"] = 75
    history.runs[0].samples[-1].state = "halted"
    history.runs[0].samples[-1].job_save = -1


def halt_foretells_the_resume_but_names_an_older_job_save(history):
    halt_names_another_save(history)
    history.runs[0].samples[-1].saved = history.runs[1].samples[-1].resumed_from or 0


def stop_that_loses_a_superstep(history):
    first, second = history.runs
    first.faults.append(Fault("stop", "*", second.start, beyond=True))
    for sample in second.samples:
        sample.resumed_from = 0


def both_sides_resume(history):
    events = history.runs[1].events
    view = next(event for event in events if event["kind"] == "view")
    events.append(view | {"text": f"pod {view['pod']} runs on x, y, z"})


def evicted_machine_names_an_older_save(history):
    first = history.runs[0]
    joined = max(fault.time for fault in first.faults)  # so that the power cut is no excuse
    first.faults.append(Fault("cut", "evicted", joined))
    first.joined["evicted"], first.exits["evicted"] = joined, 75
    changes = {"machine": "evicted", "seated": False, "state": "halted", "job_save": -1}
    changes["time"] = joined + 1
    first.samples.append(dataclasses.replace(first.samples[-1], **changes))
    return first.samples[-1]


def swapped_machine_names_an_older_save(history, before="starting"):
    halt, first = evicted_machine_names_an_older_save(history), history.runs[0]
    first.faults.pop()
    first.events.append({"kind": "slow", "pod": 0, "time": halt.time, "text": "evicted was slow"})
    first.samples.insert(-1, dataclasses.replace(halt, state=before))


def claim_nothing(history):
    history.runs[0].exits["evicted"] = 69
    history.runs[0].samples[-1].state = "unknown"


@pytest.mark.parametrize(
    "doctor", [evicted_machine_names_an_older_save, swapped_machine_names_an_older_save]
)
def test_checker_accepts_a_machine_that_missed_the_halt_if_it_claims_nothing(recorded, doctor):
    history = copy.deepcopy(recorded)
    doctor(history)
    claim_nothing(history)
    checker = Checker(history)
    assert list(checker.resumes()) == list(checker.endings(history.runs[0])) == []
    assert checker.counts["out of touch"] == 1


def seated_machine_claims_nothing(history):
    evicted_machine_names_an_older_save(history).seated = True
    claim_nothing(history)


def spare_in_touch_claims_nothing(history):
    swapped_machine_names_an_older_save(history, before="running")
    claim_nothing(history)


def machine_that_left_for_no_reason_claims_nothing(history):
    swapped_machine_names_an_older_save(history)
    history.runs[0].events.pop()
    claim_nothing(history)


def repeated_line(history):
    history.runs[-1].lines.append(history.runs[-1].lines[-1])


def lost_line(history):
    del history.runs[-1].lines[0]


def swapped_lines(history):
    lines = history.runs[-1].lines
    lines[0], lines[1] = lines[1], lines[0]


@pytest.mark.parametrize(
    "doctor, check",
    [
        (stale_read, "values"),
        (add_applied_twice, "values"),
        (skipped_superstep, "coverage"),
        (saved_too_early, "saved"),
        (job_saved_too_early, "saved"),
        (rollback_of_an_unhurt_pod, "isolation"),
        (move_of_an_unhurt_pod, "isolation"),
        (move_that_repeats_finished_steps, "isolation"),
        (needless_restart_after_a_move, "isolation"),
        (move_that_goes_back_for_one_step, "isolation"),
        (rollback_soon_after_a_swap, "isolation"),
        (rollback_logged_late_after_a_swap, "isolation"),
        (swap_that_rolls_back, "swaps"),
        (swap_that_rolls_back, "isolation"),
        (swap_that_repeats_finished_steps, "isolation"),
        (swap_that_restarts_another_pod, "isolation"),
        (swap_that_restarts_twice, "isolation"),
        (swap_of_the_wrong_machine, "swaps"),
        (swap_with_no_spare, "swaps"),
        (rollback_soon_after_a_repair, "isolation"),
        (crash_that_goes_unnoticed, "detection"),
        (crash_after_a_swap_that_no_status_shows, "detection"),
        (stall_during_a_crash_elsewhere, "progress"),
        (stall_of_a_read_that_begins_a_loop, "progress"),
        (stall_of_a_whole_pod, "progress"),
        (rollback_event_with_no_fault, "rollbacks"),
        (rollback_event_behind_a_save, "rollbacks"),
        (resume_behind_its_save, "saved"),
        (cut_that_loses_a_save_in_memory, "resumes"),
        (needless_halt, "endings"),
        (wrong_exit_status, "endings"),
        (wrong_exit_status_after_a_return, "endings"),
        (lost_job_save, "resumes"),
        (halt_names_another_save, "resumes"),
        (halt_foretells_the_resume_but_names_an_older_job_save, "resumes"),
        (stop_that_loses_a_superstep, "stops"),
        (both_sides_resume, "sides"),
        (evicted_machine_names_an_older_save, "resumes"),
        (swapped_machine_names_an_older_save, "resumes"),
        (seated_machine_claims_nothing, "endings"),
        (spare_in_touch_claims_nothing, "endings"),
        (machine_that_left_for_no_reason_claims_nothing, "endings"),
        (repeated_line, "output"),
        (lost_line, "output"),
        (swapped_lines, "output"),
    ],
)
def test_checker_rejects_a_doctored_history(recorded, doctor, check):
    history = copy.deepcopy(recorded)
    doctor(history)
    before = Checker(recorded).violations().get(check, [])
    assert set(Checker(history).violations().get(check, [])) - set(before)
