"""One crash in every pod, at any moment and again after each repair: the job goes on."""

import os
import signal
import time

import pytest

from faults.injuries import (
    crash,
    members,
    pause,
    polder,
    rollbacks,
    signal_all,
    spares,
    vanish,
    wait_until_protected,
    wait_until_whole,
)
from local_cluster import Json, has_exited, run, signal_processes, wait_until


@pytest.mark.parametrize("lose", [crash, vanish])
def test_a_machine_lost_in_every_pod_at_once_and_again(start_mixer, lose):
    mixer, job = start_mixer("3x3", "--spares 3")
    status = wait_until_whole(job)
    lost = []
    # The first machine of a pod leads it, and that of pod 0 is the root. Pod 0 holds the keepers.
    for place in (0, 1, 0, 2):
        lost += (victims := [members(status, pod)[place] for pod in range(3)])
        lose(victims)
        status = wait_until_whole(job, without=victims)
    assert any(machine["keeper"] for machine in lost) and any(machine["root"] for machine in lost)
    mixer.finish(job, printer_lost=True)
    assert min(rollbacks(job.status())) >= 4


@pytest.mark.parametrize("pod", [0, 1])
def test_every_machine_of_a_pod_replaced_in_turn(start_mixer, pod):
    mixer, job = start_mixer("2x3", "--spares 1 --save-every job=10", "--diary")
    for victim in members(wait_until_whole(job, saved=10), pod):
        crash([victim])
        wait_until_whole(job, without=[victim])
    mixer.finish(job, printer_lost=pod == 0)
    other = 1 - pod
    assert rollbacks(job.status())[other] == 0
    assert [mixer.repeated_steps(3 * other + member) for member in range(3)] == [0, 0, 0]


def test_a_crash_after_the_launcher_was_killed(start_mixer):
    mixer, job = start_mixer("2x3", "--spares 2")
    status = wait_until_protected(job, also=lambda status: len(spares(status)) == 2)
    job.launcher.kill()
    crash([members(status, 0)[1], members(status, 1)[0]])
    wait_until(lambda: rollbacks(job.status()) == [1, 1], "both pods to roll back")
    mixer.release(job.status()["superstep"])
    wait_until(lambda: not job.processes(), "the job to end")
    assert job.status()["state"] == "finished"
    mixer.check_output(job.stdout)


@pytest.mark.parametrize("interval", ["pod=1", "pod=7", "job=2"])
def test_a_superstep_survives_a_wipe_the_moment_it_is_reported_saved(start_mixer, interval):
    mixer, job = start_mixer("2x3", f"--spares 1 --save-every {interval}")
    victims: list[Json] = []
    for place in (2, 0, 1):
        victims = [members(wait_until_whole(job, without=victims), 1)[place]]
        seen = len(job.events())

        def next_event(kind):
            return next((e for e in job.events()[seen:] if (e["kind"], e["pod"]) == kind), None)

        saved: Json = wait_until(lambda: next_event(("save", 1)), "a save")
        crash(victims)
        rollback: Json = wait_until(lambda: next_event(("rollback", 1)), "a rollback")
        assert rollback["superstep"] >= saved["superstep"]
    mixer.finish(job, epochs_to_go=60)


def test_a_replay_from_the_start_gets_old_values_and_prints_nothing_twice(start_mixer):
    mixer, job = start_mixer("2x3", "--save-every job=10000 --save-every pod=10000", "--diary")
    victim = members(job.wait_for_superstep(20), 0)[1]
    crash([victim])
    mixer.finish(job)
    assert mixer.repeated_steps(0) >= 100 and mixer.repeated_steps(3) == 0


def test_a_log_spills_what_passes_its_budget_and_replays_from_there(start_mixer):
    """One superstep sends 16 times the budget. A frozen machine keeps the logs from draining."""
    budget, burst = 1 << 16, 1 << 20
    options = f"--spares 1 --log-budget {budget}"
    mixer, job = start_mixer("2x3", options, "--burst-cells", burst // 8)
    logs: list[tuple[int, int]] = []

    def watch_logs(status):
        logs.extend((m["log_bytes"], m["log_memory_bytes"]) for m in status["machines"])
        return True

    victims: list[Json] = []
    for place in (1, 0, 2):
        status = wait_until_whole(job, without=victims)
        vanish(victims := [members(status, 1)[place]])
        goal = status["superstep"] + 10
        job.wait_for(lambda status: watch_logs(status) and status["superstep"] >= goal, "steps")
    mixer.finish(job)
    assert rollbacks(job.status()) == [0, 3]
    assert any(in_memory + burst // 2 < logged for logged, in_memory in logs)
    # A superstep also logs the 64 KiB tile that it publishes, in each of its two rounds.
    assert max(in_memory for _, in_memory in logs) <= budget + burst + (160 << 10)


def test_job_saves_come_although_the_root_keeps_dying(start_mixer):
    """No root lives for as long as the shortest gap between job saves."""
    mixer, job = start_mixer("2x3", "--spares 1 --crash-every 1")
    status = wait_until_whole(job)
    for _ in range(3):
        root = members(status, 0)[:1]
        crash(root)
        status = wait_until_whole(job, without=root)
        status = job.wait_for_superstep(status["superstep"] + 30)
    assert status["saved"] > 0
    mixer.finish(job, printer_lost=True)


def test_pauses_of_200_ms_cause_no_rollback(start_mixer):
    mixer, job = start_mixer("2x3", "--spares 1")
    for machine in wait_until_whole(job)["machines"] * 2:
        pause([machine], 0.2)
        time.sleep(0.1)
    mixer.finish(job)
    assert rollbacks(job.status()) == [0, 0]


@pytest.mark.parametrize("pod, place", [(0, 0), (1, 0), (1, 2)])
def test_a_frozen_machine_that_wakes_after_it_was_replaced(start_mixer, pod, place):
    mixer, job = start_mixer("2x3", "--spares 1 --no-respawn --save-every job=5")
    victim = members(wait_until_whole(job, saved=5), pod)[place]
    signal_all([victim], signal.SIGSTOP)
    before = wait_until_whole(job, without=[victim])
    signal_all([victim], signal.SIGCONT)
    status = wait_until_protected(job, also=spares)
    assert [m["id"] for m in spares(status)] == [victim["id"]]
    assert rollbacks(status) == rollbacks(before)

    # Its stale disk is then put to use.
    second = members(status, pod)[1]
    crash([second])
    wait_until_whole(job, without=[second])
    mixer.finish(job, printer_lost=victim["root"])


def test_two_keepers_that_are_evicted_alive_cost_no_halt(start_mixer):
    """As on an overloaded host, two agents stall in turn while their etcd members run on."""
    mixer, job = start_mixer("2x4", "--spares 2", machines=8)
    keepers = [m for m in members(wait_until_whole(job, 4), 0) if m["keeper"]]
    for evictions, keeper in enumerate(keepers[1:], 1):
        os.kill(keeper["pid"], signal.SIGSTOP)
        job.wait_for(lambda status: rollbacks(status)[0] == evictions, "an eviction")
    signal_all(keepers, signal.SIGCONT)
    crash(victims := [members(wait_until_whole(job, 4, without=keepers[1:]), 1)[0]])
    wait_until_whole(job, 4, without=victims)
    mixer.finish(job)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_store_that_loses_its_quorum_under_live_agents_heals(start_mixer, number):
    mixer, job = start_mixer("2x3", "--spares 1")
    keepers = [m for m in wait_until_whole(job)["machines"] if m["keeper"]]
    stores = [int(run("pgrep", "-x", "-P", m["pid"], "etcd").stdout) for m in keepers[:2]]
    with job.held():
        signal_processes(stores, number)
        if number == signal.SIGSTOP:  # the killed are back too soon for a status to be sure to tell
            job.wait_for(lambda status: not any(pod["protected"] for pod in status["pods"]))
        wait_until(lambda: all(map(has_exited, stores)), "the members to be replaced")
        status = wait_until_whole(job)
    crash(victims := members(status, 1)[:1])
    assert rollbacks(wait_until_whole(job, without=victims)) == [0, 1]
    mixer.finish(job)


def test_survivors_take_the_ranks_and_hand_them_back(start_mixer):
    mixer, job = start_mixer("2x3", "--spares 1 --no-respawn")
    status = wait_until_protected(job, also=spares)
    late_spare, victim = spares(status), members(status, 1)[1]
    signal_all(late_spare, signal.SIGSTOP)
    crash([victim])
    status = wait_until_whole_but_one(job, victim)
    job.wait_for_superstep(status["superstep"] + 10)
    signal_all(late_spare, signal.SIGCONT)
    assert rollbacks(wait_until_whole(job)) == [0, 1]
    mixer.finish(job)


def test_the_store_outlives_a_crash_in_every_pod_while_pod_0_has_two_machines(start_mixer):
    mixer, job = start_mixer("2x3", "--spares 3 --no-respawn")
    status = wait_until_protected(job, also=lambda status: len(spares(status)) == 3)
    late_spares, victim = spares(status), members(status, 0)[2]
    signal_all(late_spares, signal.SIGSTOP)
    crash([victim])
    status = wait_until_whole_but_one(job, victim)
    crash(victims := [members(status, 0)[1], members(status, 1)[0]])
    signal_all(late_spares, signal.SIGCONT)
    wait_until_whole(job, without=victims)
    mixer.finish(job)


def wait_until_whole_but_one(job, victim):
    def is_doubled_up(status):
        return sorted(len(m["workers"]) for m in members(status, victim["pod"])) == [1, 2]

    return wait_until_protected(job, [victim], is_doubled_up)


@pytest.mark.parametrize("spare_count", [0, 1])
@pytest.mark.parametrize("pod, place", [(0, 0), (0, 2), (1, 0), (1, 1)])
def test_drain_repeats_no_finished_step(start_mixer, pod, place, spare_count):
    mixer, job = start_mixer("2x3", f"--spares {spare_count} --no-respawn", "--diary")
    job.wait_for_superstep(3)
    victim = members(wait_until_whole(job), pod)[place]
    if place == 0:
        assert polder("drain", job, victim["id"]).status == 0
    else:
        os.kill(victim["pid"], signal.SIGTERM)
    job.wait_for(lambda status: victim["id"] not in [m["id"] for m in status["machines"]])
    wait_until_protected(job)
    mixer.finish(job)
    assert rollbacks(job.status()) == [0, 0]
    # A diary lists steps as they begin, and a worker may be moved in the middle of one.
    for rank in range(6):
        assert mixer.repeated_steps(rank) <= (1 if rank // 3 == pod else 0)


def longest_gap(diary):
    return max(later - earlier for (_, earlier), (_, later) in zip(diary, diary[1:]))


@pytest.mark.parametrize(
    "shape, options, far_ranks",
    [
        ("2x3", ["--steps", 400], range(0, 3)),
        ("2x2x3", ["--steps", 2, "--middle-steps", 200], range(0, 6)),
    ],
    ids=["another pod", "another middle group"],
)
@pytest.mark.long
def test_others_step_and_read_on_while_a_machine_is_dead(
    start_mixer, record_figure, shape, options, far_ranks
):
    """The dead machine is not evicted meanwhile, so only its partner can answer for its cells."""
    mixer, job = start_mixer(shape, "--spares 1 --dead-after 600", "--diary", *options)
    wait_until(lambda: len(mixer.diary(0)) > 410, "the second epoch")
    status = wait_until_whole(job)
    victim = members(status, len(status["pods"]) - 1)[1]
    vanish([victim])
    steps_then = len(mixer.diary(0))
    steps_at_boundary = (steps_then // 400 + 1) * 400
    for rank in far_ranks:
        wait_until(lambda: len(mixer.diary(rank)) == steps_at_boundary, "the parent boundary", 40)
    assert not any(rollbacks(job.status()))
    gaps = [longest_gap(mixer.diary(rank)[steps_then - 5 :]) for rank in far_ranks]
    record_figure("longest gap between steps of 10 ms, in seconds", max(gaps))

    signal_all([victim], signal.SIGKILL)
    mixer.finish(job, epochs_to_go=3)
    assert rollbacks(job.status())[:-1] == [0] * (len(status["pods"]) - 1)
    assert not any(mixer.repeated_steps(rank) for rank in far_ranks)
