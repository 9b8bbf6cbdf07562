"""Helps tests to halt a job at an awkward moment."""

import signal

from local_cluster import SANITIZER, program, wait_until


def slow_disks(while_there):
    return {
        "LD_PRELOAD": f"{program('libheld_syncs.so')} {SANITIZER or ''}",
        "HELD_SYNCS_WHILE": str(while_there),
    }


def interrupt_twice(job):
    def interrupt():
        job.launcher.send_signal(signal.SIGINT)
        return job.launcher.poll() is not None

    wait_until(interrupt, "the launcher to exit")
    assert job.finish().status == 75
