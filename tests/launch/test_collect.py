"""Which files `--collect` brings to the launching machine, and what it says of the rest."""

import mmap
import os
import shutil
import stat

import numpy as np
import pytest

from flood_scenarios import write_raster
from lab import HEAD, Ssh
from launch.collected import names_in
from launch.remote_processes import signal_relay
from local_cluster import program, wait_until

FRAMES = 3 * 300


@pytest.fixture
def ssh(lab):
    return Ssh(lab)


@pytest.fixture
def launch(lab, ssh, start_job, ticker):
    def start(options="--collect results", *words, hosts="abc", command=ticker.command):
        (lab.work / "hosts").write_text("\n".join(hosts) + "\n")
        flags = ["--shape", "3", *options.split(), "--hosts", "hosts", "--ssh", ssh.command]
        return start_job(flags, *command, *words, directory=lab.work / "job", prefix=lab.on(HEAD))

    return start


@pytest.fixture
def scribe(ticker):
    return [program("scribe"), ticker.command[1]]


def wait_for_a_victim(job):
    """The host of a seated machine that does not print."""
    status = job.wait_for(lambda now: now["saved"] > 2 and now["pods"][0]["protected"])
    return next(m["host"] for m in status["machines"] if m["pod"] is not None and not m["root"])


def wait_for_recovery(job):
    job.wait_for(lambda now: now["pods"][0]["rollbacks"] and now["pods"][0]["protected"])


def wait_for_a_later_save(job, host):
    """One that counts although the host's relay has sent nothing since this call."""
    job.wait_for(lambda now: now["state"] == "running")
    superstep = job.status()["superstep"]
    job.wait_for(lambda now: now["saved"] > superstep + 10, f"a save without {host}'s files")


def count_frames(lab):
    return len(list(lab.work.glob("results/[012]/*")))


def test_a_host_that_dies_for_good_takes_no_file_with_it(lab, launch, ticker, scribe):
    options = "--collect results --spares 1 --save-every job=1"
    job = launch(options, hosts="abcd", command=scribe)
    host = wait_for_a_victim(job)
    job.wait_for_superstep(job.status()["superstep"] + 5)
    lab.power_off(host)
    wait_for_recovery(job)
    ticker.finish(job)
    assert count_frames(lab) == FRAMES


def test_a_host_that_dies_before_its_first_file_fails_each_run_until_it_is_back(
    lab, ssh, launch, ticker
):
    options = "--collect results --spares 1 --save-every job=5"
    job = launch(options, hosts="abcd")
    host = wait_for_a_victim(job)
    signal_relay(lab, host, "STOP")
    (lab.disk(host) / "results/frame").write_text("saved")
    wait_for_a_later_save(job, host)
    lab.power_off(host)
    wait_for_recovery(job)
    ticker.release()
    result = job.finish()
    assert result.status == 1 and f"in results on {host}" in result.stderr
    assert launch("--collect results", hosts="abcd".replace(host, "")).finish().status == 1
    lab.power_on(host)
    ssh.serve(host)
    assert launch(options, hosts="abcd").finish().status == 0
    assert (lab.work / "results/frame").exists()


def test_a_spare_that_dies_before_its_first_save_owes_nothing(lab, launch, ticker, scribe):
    job = launch("--collect results --save-every job=5", command=scribe)
    job.wait_for(lambda now: now["saved"] > 5)
    job.launcher.terminate()
    assert job.finish().status == 75
    job = launch("--collect results --spares 1 --save-every job=1000", hosts="abcd", command=scribe)
    job.wait_for(lambda now: now["state"] == "running" and len(now["machines"]) == 4)
    victim = wait_for_a_victim(job)
    spare = next(m["host"] for m in job.status()["machines"] if m["pod"] is None)
    for name in "one", "two":  # so that a whole round has gone by
        (lab.disk(victim) / "results" / name).touch()
        wait_until((lab.work / "results" / name).exists, "a round")
    signal_relay(lab, spare, "STOP")
    lab.power_off(victim)
    wait_for_recovery(job)
    lab.power_off(spare)
    job.wait_for(lambda now: now["pods"][0]["rollbacks"] > 1)
    ticker.finish(job)
    assert count_frames(lab) == FRAMES


def test_a_host_that_dies_leaves_no_half_of_a_mapped_file(lab, launch, ticker):
    job = launch("--collect results --spares 1 --save-every job=5", hosts="abcd")
    host, copy = wait_for_a_victim(job), lab.work / "results/map"
    original = lab.disk(host) / "results/map"
    original.write_bytes(b"..")
    with original.open("r+b") as file, mmap.mmap(file.fileno(), 2) as cells:
        cells[:1] = b"A"
        wait_until(lambda: copy.exists() and copy.read_bytes() == b"A.", "the first half")
        cells[1:] = b"B"
    wait_for_a_later_save(job, host)
    lab.power_off(host)
    wait_for_recovery(job)
    ticker.release()
    job.finish()
    assert copy.read_bytes() == b"AB"


def test_a_new_host_of_the_same_name_pays_no_debt(lab, ssh, launch, ticker, scribe):
    job = launch("--collect results --spares 1 --save-every job=5", hosts="abcd", command=scribe)
    host = wait_for_a_victim(job)
    signal_relay(lab, host, "STOP")
    wait_for_a_later_save(job, host)
    lab.replace(host)
    ssh.serve(host)
    job.wait_for(lambda now: any(m["host"] == host and m["pod"] is None for m in now["machines"]))
    ticker.release()
    result = job.finish()
    assert count_frames(lab) < FRAMES
    assert result.status == 1 and f"in results on {host}" in result.stderr
    assert launch(hosts="abcd").finish().status == 0  # another job


def test_a_link_that_is_switched_to_an_older_file_is_collected(lab, launch, ticker):
    job, best = launch(), lab.work / "results/best"
    job.wait_for_superstep(2)
    lab.run("b", "sh", "-ec", "echo 1 > one; sleep 0.1; echo 2 > two; ln -s ../two results/best")
    wait_until(best.exists, "the first copy")
    lab.run("b", "ln", "-sf", "../one", "results/best")
    ticker.finish(job)
    assert best.read_text() == "1\n"


def test_a_chmod_does_not_make_an_old_file_the_newest(lab, launch, ticker):
    lab.run("a", "sh", "-ec", "mkdir results; echo old > results/peak")
    job = launch()
    job.wait_for_superstep(2)
    lab.run("b", "sh", "-ec", "echo new > results/peak; sleep 0.1")
    lab.run("a", "chmod", "g+w", "results/peak")
    ticker.finish(job)
    assert (lab.work / "results/peak").read_text() == "new\n"


def test_a_job_collects_nothing_from_before_its_start(lab, launch, ticker):
    ticker.finish(launch())
    lab.run("b", "touch", "results/foreign")
    ticker.finish(launch("--collect results", "another"))
    assert not (lab.work / "results/foreign").exists()


@pytest.mark.parametrize("name", ["foreign", "own"])
def test_a_resume_collects_nothing_that_was_written_after_a_crash(lab, ssh, launch, ticker, name):
    job = launch("--collect results --save-every job=5")
    job.wait_for(lambda now: now["saved"] > 5)
    signal_relay(lab, "b", "STOP")
    (lab.disk("b") / "results/own").touch()
    wait_for_a_later_save(job, "b")
    for host in "abc":
        lab.power_off(host)
    job.kill()
    (lab.disk("b") / "results" / name).write_text("another job's")
    (lab.disk("b") / "results/own").chmod(0o600)
    for host in "abc":
        lab.power_on(host)
        ssh.serve(host)
    ticker.release()
    result = launch().finish()
    if name == "own":
        assert result.status == 1 and "in results on b." in result.stderr
        assert names_in(lab.work / "results") == ["ranks"]
    else:
        assert result.status == 0 and names_in(lab.work / "results") == ["own", "ranks"]


def test_another_spelling_of_the_folder_fetches_what_was_left(lab, launch, ticker):
    obstacle = lab.work / "results/ranks"
    obstacle.parent.mkdir()
    obstacle.touch()
    ticker.release()
    assert launch().finish().status == 1
    obstacle.unlink()
    assert launch("--collect ./results/").finish().status == 0
    assert len(os.listdir(obstacle)) == 3


def test_the_flag_may_be_added_once_the_job_has_finished(lab, launch, ticker):
    lab.run("b", "sh", "-ec", "mkdir results; touch results/foreign")
    ticker.finish(launch(""))
    assert launch().finish().status == 0
    assert names_in(lab.work / "results") == ["ranks"]
    assert len(os.listdir(lab.work / "results/ranks")) == 3


def test_no_copy_replaces_its_original_in_a_shared_folder(lab, launch, ticker):
    results = lab.shared / "results"
    job = launch(f"--collect {results}")
    victim = next(m for m in job.wait_for_superstep(2)["machines"] if not m["root"])
    shutil.rmtree(results)
    results.mkdir()
    lab.run(victim["host"], "kill", "-KILL", victim["pid"])
    wait_for_recovery(job)
    with (results / "table").open("w") as table:
        ticker.finish(job)
        assert os.fstat(table.fileno()).st_nlink == 1
    assert names_in(results) == ["table"]


def test_a_draft_that_is_renamed_in_a_shared_folder_wins(lab, launch, ticker):
    results = lab.shared / "results"
    results.mkdir()
    for place in lab.work, lab.disk("a"):
        (place / "results").symlink_to(results)
    job = launch()
    job.wait_for_superstep(2)
    lab.run(
        "a", "sh", "-ec", "echo final > results/.draft-best; touch -d -1min results/.draft-best"
    )
    for name in "best", "next":  # so that the first has its receipt
        lab.run("b", "sh", "-ec", f"echo early > results/{name}")
        wait_until((results / name).exists, "a round")
    lab.run("a", "mv", "results/.draft-best", "results/best")
    ticker.finish(job)
    assert (results / "best").read_text() == "final\n"


def test_a_private_results_folder_stays_private(lab, launch, ticker):
    job = launch()
    job.wait_for_superstep(2)
    for host in "abc":
        lab.run(host, "chmod", "700", "results")
    ticker.finish(job)
    paths = [lab.work / name for name in ("results", "results/ranks", "results/ranks/0")]
    assert not all(path.stat().st_mode & stat.S_IROTH for path in paths)


def test_a_link_that_takes_seconds_for_a_part_is_not_given_up(lab, launch, ticker):
    lab.run("a", *"tc qdisc add dev eth0 root tbf rate 1mbit burst 4k limit 1m".split())
    content = os.urandom(1_100_000)
    (lab.disk("a") / "map").write_bytes(content)
    then_link = ["sh", "-c", '"$@" && { ln map results/map || true; }', "-"]
    ticker.finish(launch(hosts="a", command=[*then_link, *ticker.command]))
    assert (lab.work / "results/map").read_bytes() == content


def test_the_forecast_that_is_set_aside_is_not_collected(lab, launch):
    write_raster(lab.shared / "dem.tif", np.random.default_rng(2).random((40, 41)))
    scenario = lab.shared / "rain.toml"
    keys = 'terrain = "dem.tif"\nmanning = 0.04\ntime_step = 0.5\nrain = [{rate = 1}]\nduration = '
    command = [program("polder-flood"), scenario, "--out", "results"]
    scenario.write_text(f"{keys}10")
    assert launch(hosts="a", command=command).finish().status == 0
    scenario.write_text(f"{keys}1e7")
    job = launch(hosts="a", command=command)
    wait_until((lab.work / "results/so_far/map.png").exists, "the map so far")
    job.launcher.terminate()
    assert job.finish().status == 75
    assert (lab.disk("a") / "results/previous_forecast/map.png").exists()
    assert not (lab.work / "results/previous_forecast").exists()


def test_inputs_behind_a_link_are_not_copied(lab, launch, ticker):
    lab.run("b", "sh", "-ec", "mkdir inputs; touch inputs/terrain")
    job = launch()
    job.wait_for_superstep(2)
    lab.run("b", "ln", "-s", "../inputs", "results/inputs")
    ticker.finish(job)
    assert not (lab.work / "results/inputs").exists()
