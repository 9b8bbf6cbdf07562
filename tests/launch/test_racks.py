"""Failure domains that are wider than a host, and a second network."""

import pytest

from lab import HEAD, Ssh, start_slurm
from launch import test_tree
from launch.test_tree import check_finish, shows_all

launch = test_tree.launch

RACKS = {"r1": "a,b", "r2": "c,d", "r3": "e,f"}


def rack_of(machine):
    return next(rack for rack, hosts in RACKS.items() if machine["host"] in hosts)


def check_spread(job):
    machines = job.wait_for(shows_all(6))["machines"]
    assert sorted(rack_of(one) for one in machines if one["keeper"]) == list(RACKS)
    assert "on 6 hosts in 3 failure domains" in job.stderr
    return machines


@pytest.mark.parametrize("host_letters", ["abcdef"])
def test_a_job_outlives_the_rack_of_its_root(lab, start_job, ticker):
    lines = [f"{host} domain={rack_of({'host': host})}\n" for host in lab.names]
    (lab.work / "hosts").write_text("".join(lines))
    words = [*"--shape 6 --collect results --hosts hosts --ssh".split(), Ssh(lab).command]
    job = start_job(words, *ticker.command, directory=lab.work / "job", prefix=lab.on(HEAD))
    root = next(one for one in check_spread(job) if one["root"])
    job.wait_for(lambda now: now["saved_in_memory"] > 0 or now["superstep"] > 5)
    for host in RACKS[rack_of(root)].split(","):
        lab.power_off(host)
    job.wait_for(lambda now: now["state"] == "running" and now["pods"][0]["rollbacks"])
    ticker.release()
    result = job.finish()
    assert result.status == 0, result.stderr
    assert list(dict.fromkeys(result.stdout.split())) == ticker.LINES
    assert len(list(lab.work.glob("results/ranks/[0-9]"))) == 6


@pytest.mark.parametrize("host_letters", ["abcdef"])
@pytest.mark.parametrize("switches", [RACKS, {"r1": "a,b,c,d", "r2": "e", "r3": "f"}])
def test_racks_come_from_slurms_topology(lab, start_job, ticker, switches):
    slurm, salloc = start_slurm(lab, switches), [*lab.on(HEAD), "salloc", "--nodes=6"]
    options = "--shape 2x3 --collect results"
    job = start_job(options, *ticker.command, directory=lab.work / "job", env=slurm, prefix=salloc)
    if switches == RACKS:
        seats = {(one["pod"], rack_of(one)) for one in check_spread(job)}
        assert len(seats) == 6
    else:
        job.wait_for(shows_all(6))
        assert "too few of Slurm's switches" in job.stderr
    check_finish(lab, job, ticker, 6)


def add_second_network(lab, hosts):
    for number, host in enumerate(hosts, 1):
        lab.run(host, *f"ip address add 10.92.0.{number}/24 dev eth0 label eth0:fast".split())


@pytest.mark.parametrize("network", ["10.92.0.0/16", "eth0:fast"])
def test_all_links_use_the_chosen_network(lab, launch, ticker, network):
    add_second_network(lab, lab.names)
    job = launch(f"--shape 4 --network {network}", Ssh(lab).command)
    machines = job.wait_for(shows_all(4))["machines"]
    assert all(one["address"].startswith("10.92.") for one in machines)
    for host in lab.names:
        links = lab.run(host, "ss", "-Htn", "state", "established", "sport != 22")
        assert "10.92." in links and "10.91." not in links
    check_finish(lab, job, ticker, 4)


@pytest.mark.parametrize(
    ("network", "words"),
    [("10.92.0.0/16", "d has no address on --network"), ("10.92/99", "an interface or a subnet")],
)
def test_a_wrong_network_is_refused(lab, launch, network, words):
    add_second_network(lab, "abc")
    result = launch(f"--shape 4 --network {network}", Ssh(lab).command).finish()
    assert result.status == 2 and words in result.stderr
