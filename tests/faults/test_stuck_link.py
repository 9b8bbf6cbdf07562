"""A connection that carries nothing one way, while TCP and the other lane find nothing wrong."""

import pytest

from faults.injuries import members, wait_until_protected
from local_cluster import SANITIZER, program


@pytest.mark.parametrize("to_root", [True, False], ids=["to the root", "from the root"])
@pytest.mark.parametrize("connections", [1, 1000], ids=["once", "for good"])
def test_it_is_dialled_again_or_one_end_gives_way(start_job, tmp_path, to_root, connections):
    folder, gate = tmp_path / "links", tmp_path / "gate"
    folder.mkdir()
    env = {"LD_PRELOAD": f"{SANITIZER or ''} {program('libstuck_link.so')}", "STUCK_LINK": folder}
    options = "--shape 2x3 --local 6 --spares 1 --no-respawn"
    job = start_job(options, program("dawdler"), 300, gate, env=env)
    job.wait_for_superstep(2)
    status = wait_until_protected(job)
    root = next(one for one in status["machines"] if one["root"])
    ends = [members(status, 1)[0]["pid"], root["pid"]][:: 1 if to_root else -1]
    (folder / "rule.new").write_text(f"{ends[0]} {ends[1]} {connections}\n")
    (folder / "rule.new").rename(folder / "rule")

    def tells_of_the_link(event):  # the other end may have seen it close first
        return event["kind"] == "redial" and "Current link: sent" in event["text"]

    job.wait_for(lambda _: any(map(tells_of_the_link, job.events())), "a redial")
    gate.touch()
    assert job.finish().digest == "300"
    assert any("gives way" in event["text"] for event in job.events()) == (connections > 1)
