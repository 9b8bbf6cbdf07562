"""A thread begins a tuple before a save, and finishes it while the save flushes a file."""

import io
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import polder

begun, flushing = threading.Event(), threading.Event()


def items() -> Iterator[int]:
    begun.set()
    flushing.wait()
    yield 1


class SlowFile(io.FileIO):
    def flush(self) -> None:
        flushing.set()
        built.exception()


with ThreadPoolExecutor() as pool, polder.Job() as job, SlowFile(f"log-{job.rank}", "w"):
    built = pool.submit(lambda: tuple(items()))
    begun.wait()
    for _ in job.supersteps(4):
        pass
    assert flushing.is_set()
    assert built.result() == (1,)
