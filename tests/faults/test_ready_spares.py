"""What a spare does before it gets a seat."""

import re
from pathlib import Path

from local_cluster import wait_until
from scripted import PYTHON_ENV, script

PADDING = 256 << 20


def test_a_spare_reads_the_libraries_that_the_workers_have_loaded(start_job, tmp_path):
    library = tmp_path / "large.so"
    small = re.search(r"/\S+/libm\.so\S*", Path("/proc/self/maps").read_text())[0]
    with library.open("wb") as file:
        file.write(Path(small).read_bytes())
        file.truncate(PADDING)
    body = f"""
        import ctypes, time
        ctypes.CDLL({str(library)!r})
        for step in job.supersteps():
            time.sleep(0.05)
    """
    job = start_job("--shape 3 --local 3 --spares 1", *script(tmp_path, body), env=PYTHON_ENV)

    def spares(status):
        return [one for one in status["machines"] if one["pod"] is None]

    [spare] = spares(job.wait_for(lambda status: len(spares(status)) == 1, "the seats are taken"))

    def bytes_read():
        return int(Path(f"/proc/{spare['pid']}/io").read_text().split()[1])

    wait_until(lambda: bytes_read() > PADDING, "the spare has read it")
