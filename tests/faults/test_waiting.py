"""Whoever the others wait for is named, and is swapped unless it only has more work."""

import re
import struct
import time
import urllib.request

import pytest

from local_cluster import SANITIZER, program, run, wait_until

pytestmark = pytest.mark.skipif(bool(SANITIZER), reason="a sanitizer must be preloaded first")


class Pod:
    """Four machines and a spare, with their folders in one, so that one status shows them all."""

    def __init__(self, network, start_job, folder, *words):
        self.folder, self.hosts = folder / "job", network.add_hosts(5)
        self.folder.mkdir()
        self._gate, key = folder / "go", folder / "key"
        assert run(program("polder"), "keygen", key).status == 0
        join = ",".join(host.address for host in self.hosts[:3])
        options = f"--shape 4 --machines 4 --join {join} --key {key} --dead-after 10 --page off"
        self._heal()
        self.agents = [
            start_job(
                f"{options} --name m{number}" + " --standby" * (number == 4),
                *(program("plodder"), self._gate, *words),
                directory=self.folder / f"m{number}",
                prefix=host.prefix,
                env={
                    "LD_PRELOAD": f"{program('libslow_cores.so')} {program('libheld_syncs.so')}",
                    "SLOW_CORES_WHILE": str(self.folder.with_name(f"core{number}")),
                    "POLDER_DRILL_NETWORK": str(self.folder.with_name(f"link{number}")),
                    "HELD_SYNCS_WHILE": str(self.folder.with_name(f"disk{number}")),
                },
            )
            for number, host in enumerate(self.hosts)
        ]
        self.agents[0].wait_for(lambda now: now["superstep"] > 2 and now["pods"][0]["protected"])

    def number_of(self, rank):
        def runs_it(agent):
            machines = (agent.status() or {}).get("machines", [])
            return any(w["rank"] == rank for m in machines for w in m["workers"])

        return wait_until(lambda: [n for n, a in enumerate(self.agents) if runs_it(a)], "a rank")[0]

    def _delay(self, number, seconds):
        """As a drill does, in the form of NetworkFaults."""
        draft = self.folder.with_name("draft")
        draft.write_bytes(struct.pack("<Iqd", 0, round(seconds * 1e9), 0))
        draft.rename(self.folder.with_name(f"link{number}"))

    def ail(self, number, cause):
        if cause == "link":
            self._delay(number, 0.3)
        self.folder.with_name(f"{cause}{number}").touch()

    def why(self, folder=None):
        return run(program("polder"), "status", "--why", "--dir", folder or self.folder).stdout

    def events(self, kind):
        return [e["text"] for agent in self.agents for e in agent.events() if e["kind"] == kind]

    def _heal(self):
        for number in range(len(self.hosts)):
            self._delay(number, 0)
        for ailment in [*self.folder.parent.glob("core?"), *self.folder.parent.glob("disk?")]:
            ailment.unlink()

    def finish(self):
        self._heal()
        self._gate.touch()
        wait_until(lambda: any("digest 4000" in a.stdout for a in self.agents), "the result")


@pytest.mark.long
@pytest.mark.parametrize("cause, rank", [("core", 0), ("link", 0), ("link", 3), ("disk", 1)])
def test_a_slow_machine_is_named_and_swapped(network, start_job, tmp_path, cause, rank):
    pod = Pod(network, start_job, tmp_path)
    victim = pod.number_of(rank)
    pod.ail(victim, cause)
    wait_until(lambda: f"for the {cause} of m{victim}," in pod.why(), "its name")
    wait_until(
        lambda: any(text.startswith(f"m{victim} held up") for text in pod.events("slow")), "a swap"
    )
    pod.finish()


@pytest.mark.long
def test_saves_in_memory_go_on_beside_a_disk_that_hangs(network, start_job, tmp_path):
    pod = Pod(network, start_job, tmp_path)
    pod.agents.pop().launcher.terminate()  # the spare
    pod.ail(pod.number_of(2), "disk")
    root = pod.agents[pod.number_of(0)]
    stuck = root.wait_for(lambda now: now["why"] and now["why"]["cause"] == "disk")
    root.wait_for(lambda now: now["saved_in_memory"] > stuck["superstep"] + 5)
    assert pod.events("fault") == []
    pod.finish()


@pytest.mark.long
def test_a_machine_with_more_work_is_named_and_keeps_its_seat(network, start_job, tmp_path):
    pod = Pod(network, start_job, tmp_path, 2)
    busy = pod.number_of(2)
    elsewhere = pod.agents[pod.number_of(3)].directory  # which has only its leader's word
    wait_until(lambda: f"for the core of m{busy}," in pod.why(elsewhere), "its name")
    time.sleep(10)
    assert not [text for text in pod.events("slow") if text.startswith(f"m{busy} ")]
    pod.finish()


def test_an_even_job_has_figures_and_waits_for_nobody(start_job, tmp_path):
    job = start_job("--shape 3 --local 3", program("plodder"), tmp_path / "go")
    url = wait_until(lambda: re.search(r"http://127\.0\.0\.1:\d+/", job.stderr), "the address")[0]
    status = job.wait_for(
        lambda now: now["machines"]
        and all(m["figures"] for m in now["machines"])
        and not now["why"]
    )
    assert all(0 <= machine["figures"]["waiting"] <= 1 for machine in status["machines"])
    why = [program("polder"), "status", "--why", "--dir", job.directory]
    wait_until(lambda: run(*why).stdout == "the job waits for no one machine\n", "nobody's name")

    def has_all_metrics():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(url + "metrics") as response:
            text = response.read().decode()
        return 'polder_machine_waiting{machine="m2"}' in text and "\npolder_saved_age_sec" in text

    wait_until(has_all_metrics, "the metrics")
    (tmp_path / "go").touch()
    assert job.finish().digest == "4000"
    assert "waits for nobody" in run(*why).stdout
