"""Changes that a job cannot tell from none without reading a whole large input again."""

import mmap
import os

import pytest

from faults.versioned import EPOCHS, LARGE, Model

SLUG = "large-inputs-go-by-their-time-stamps"


@pytest.fixture
def model(start_job, tmp_path):
    return Model(start_job, tmp_path)


def start_on_a_large_folder(model):
    """Returns the file that only the last superstep reads."""
    for step in range(EPOCHS):
        model.write(f"rain/{step}", "1")
        os.truncate(model.folder / f"rain/{step}", 1 << 18)
    model.start("job.input('rain')\nrate = lambda: int(open(f'rain/{step.number}').read(1))")
    return model.folder / f"rain/{EPOCHS - 1}"


def expect_no_mixed_result(model):
    if model.finish().status != 1:
        model.expect_first_version()


@pytest.mark.xfail(strict=True, reason=SLUG)
def test_an_edit_that_keeps_the_time_stamp_is_noticed(model):
    unread = start_on_a_large_folder(model)
    before = unread.stat()
    with unread.open("r+") as file:
        file.write("2")
    os.utime(unread, ns=(before.st_atime_ns, before.st_mtime_ns))
    expect_no_mixed_result(model)


@pytest.mark.xfail(strict=True, reason=SLUG)
def test_a_touch_is_no_change(model):
    start_on_a_large_folder(model).touch()
    model.expect_first_version()


# The kernel stamps the file anew if it happens to write the page back between the two stores.
@pytest.mark.xfail(strict=False, reason=SLUG)
def test_a_store_through_an_open_mapping_is_noticed(model):
    model.write("big", "0" * LARGE)
    with open(model.folder / "big", "r+b") as file, mmap.mmap(file.fileno(), 0) as cells:
        cells[0:1] = b"1"
        model.start("rate = lambda: int(open('big').read(1))", "big")
        cells[0:1] = b"2"
        expect_no_mixed_result(model)
