"""Large inputs go by their content, whatever their time stamps say."""

import ctypes
import mmap
import os
import select
import shutil
import tempfile

import pytest

from faults.versioned import EPOCHS, LARGE, Model
from local_cluster import PATIENCE_SECONDS

HELD_OPEN = "big = os.open('big', os.O_RDONLY)\nrate = lambda: int(os.pread(big, 1, 0))"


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


def test_an_edit_that_keeps_the_time_stamp_is_noticed(model):
    unread = start_on_a_large_folder(model)
    before = unread.stat()
    with unread.open("r+") as file:
        file.write("2")
    os.utime(unread, ns=(before.st_atime_ns, before.st_mtime_ns))
    expect_no_mixed_result(model)


def test_a_touch_is_no_change(model):
    start_on_a_large_folder(model).touch()
    model.expect_first_version()


def test_a_large_folder_may_be_moved_between_runs(model):
    start_on_a_large_folder(model)
    model.stop()
    shutil.copytree(model.folder / "rain", model.folder / "moved", copy_function=shutil.copy)
    shutil.rmtree(model.folder / "rain")
    model.link("rain", "moved")
    model.run()
    model.expect_first_version()
    (model.folder / "rain/0").touch()
    model.run()
    assert "already finished" in model.finish().stderr


@pytest.fixture
def in_memory():
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        yield file.name


@pytest.mark.parametrize(
    "place, body",
    [
        ("disk", "rate = lambda: int(open('big').read(1))"),
        ("disk", HELD_OPEN),
        ("memory", "rate = lambda: int(open('big').read(1))"),
        ("memory", HELD_OPEN),
    ],
    ids=["opened again", "held open", "opened again on tmpfs", "held open on tmpfs"],
)
def test_a_store_through_an_open_mapping_is_noticed(model, in_memory, place, body):
    if place == "memory":
        model.link("big", in_memory)
    model.write("big", "0" * LARGE)
    with open(model.folder / "big", "r+b") as file, mmap.mmap(file.fileno(), 0) as cells:
        cells[0:1] = b"1"
        model.start(body, "big")
        cells[0:1] = b"2"
        expect_no_mixed_result(model)


MAPPED = "import numpy\nbig = numpy.memmap('big', mode='r')\nrate = lambda: int(chr(big[0]))"


def expect_to_go_back_and_miss_the_input(model):
    result = model.job.finish()
    assert (result.status, result.stdout) == (1, ""), result.stderr
    assert "big has a new time stamp" in result.stderr
    assert "No such file or directory: 'big'" in result.stderr


@pytest.mark.parametrize("body", [HELD_OPEN, MAPPED], ids=["held open", "mapped"])
@pytest.mark.parametrize("stored", ["", "1", "2"])
def test_an_open_input_is_followed_to_its_new_name(model, body, stored):
    model.write("big", "1" * LARGE)
    model.start(body, "big")
    with (model.folder / "big").rename(model.folder / "moved big").open("r+") as file:
        file.write(stored)
    if stored == "1":
        expect_to_go_back_and_miss_the_input(model)
        (model.folder / "moved big").rename(model.folder / "big")
        model.run()
    expect_no_mixed_result(model) if stored == "2" else model.expect_first_version()


def test_a_moved_input_may_be_deleted_while_it_is_read_again(model):
    model.write("big", "1")
    os.truncate(model.folder / "big", 80 * LARGE)
    model.start(MAPPED, "big", options="--save-every job=2")
    libc, in_access = ctypes.CDLL(None), 1
    with open(libc.inotify_init(), "rb") as readings:
        libc.inotify_add_watch(readings.fileno(), bytes(model.folder / "big"), in_access)
        moved = (model.folder / "big").rename(model.folder / "moved")
        assert select.select([readings], [], [], PATIENCE_SECONDS)[0]
        moved.unlink()
    model.expect_first_version()


ONLY_MAPPED = f"""{MAPPED}
for number in os.listdir('/proc/self/fd'):
    if os.path.realpath('/proc/self/fd/' + number).endswith('/big'): os.close(int(number))"""


@pytest.mark.parametrize(
    "body, stored",
    [(MAPPED, ""), (MAPPED, "1"), (MAPPED, "2"), (ONLY_MAPPED, "2")],
    ids=["unwritten", "same", "edited", "edited and only mapped"],
)
def test_an_open_input_is_checked_after_it_has_lost_its_name(model, body, stored):
    model.write("big", "1" * LARGE)
    model.start(body, "big")
    with (model.folder / "big").open("r+") as file:
        (model.folder / "big").unlink()
        file.write(stored)
    if stored == "1":
        expect_to_go_back_and_miss_the_input(model)
        model.write("big", "1" * LARGE)
        model.run()
    expect_no_mixed_result(model) if stored == "2" else model.expect_first_version()


@pytest.mark.parametrize("stored", [b"1", b"2"])
def test_a_brief_mapping_on_tmpfs_counts_by_what_it_stores(model, in_memory, stored):
    model.link("big", in_memory)
    model.write("big", "1" * LARGE)
    model.start(HELD_OPEN, "big")
    model.job.wait_for_superstep(8)
    with open(in_memory, "r+b") as file, mmap.mmap(file.fileno(), 0) as cells:
        assert cells[0:1] == b"1"  # a page that was read first takes a store with no stamp
        cells[0:1] = stored
    if stored == b"1":
        model.expect_first_version()
    else:
        expect_no_mixed_result(model)


def test_an_edit_is_noticed_after_every_reader_has_closed_the_input(model):
    model.write("big", "1" * LARGE)
    model.start("value = int(open('big').read(1))\nrate = lambda: value", "big")
    with (model.folder / "big").open("r+") as file:
        file.write("2")
    model.expect_refusal("big")
    model.write("big", "1" * LARGE)
    model.run()
    model.expect_first_version()


@pytest.mark.parametrize("is_replaced", [False, True], ids=["deleted", "replaced"])
def test_an_input_that_has_been_read_may_lose_its_name(model, is_replaced):
    model.write("big", "1" * LARGE)
    model.start("value = int(open('big').read(1))\nrate = lambda: value", "big")
    (model.folder / "big").unlink()
    if is_replaced:
        model.write("big", "2" * LARGE)
    model.expect_first_version()


def test_a_declared_input_is_checked_although_the_agent_hears_of_no_opening(model):
    model.write("big", "1" * LARGE)
    opening = "big = ctypes.CDLL('libc.so.6').open(b'big', 0)"  # not the preloaded library's
    model.start(f"job.input('big')\n{opening}\nrate = lambda: int(os.pread(big, 1, 0))")
    with (model.folder / "big").open("r+") as file:
        file.write("2")
    model.expect_refusal("big")


def test_a_store_into_an_unread_file_of_a_folder_on_tmpfs_is_noticed(model):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        model.link("rain", folder)
        unread = start_on_a_large_folder(model)
        with unread.open("r+b") as file, mmap.mmap(file.fileno(), 0) as cells:
            assert cells[0:1] == b"1"
            cells[0:1] = b"2"
        assert model.finish().status == 1
        assert f"rain/{EPOCHS - 1} has changed" in model.job.stderr
