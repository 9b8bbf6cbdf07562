"""A large input is watched from the agent's answer to the end of the run, whoever has it open."""

import time

import pytest

from faults.versioned import LARGE, RANKS, Model
from local_cluster import wait_until

# It comes after Polder's library, and holds each opening of "big" for as long as "held" is there.
HOLD = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hold(const char* path) {
  if (path == NULL || strcmp(path, "big") != 0) return;
  char mark[32];
  sprintf(mark, "waits-%d", getpid());
  syscall(SYS_mkdirat, -100, mark, 0700);
  while (syscall(SYS_faccessat, -100, "held", F_OK) == 0) usleep(10000);
}
int openat(int folder, const char* path, int flags, int mode) {
  hold(path);
  return syscall(SYS_openat, folder, path, flags, mode);
}
FILE* freopen(const char* path, const char* mode, FILE* stream) {
  hold(path);
  return ((typeof(&freopen))dlsym(RTLD_NEXT, "freopen"))(path, mode, stream);
}
"""
HOLDING = ["sh", "-c", 'LD_PRELOAD=$LD_PRELOAD:$PWD/hold.so exec "$@"', "sh"]
RATE = "rate = lambda: int(os.pread(big, 1, 0))"
READ_ONLY = "big = os.open('big', os.O_RDONLY)"
FREOPEN = """libc, big = ctypes.CDLL(None), 0
libc.freopen(b'big', b'r', ctypes.c_void_p.in_dll(libc, 'stdin'))"""
SEVERAL_LOOKS_SECONDS = 2
OFTEN = "--save-every job=2"


@pytest.fixture
def model(start_job, tmp_path):
    model = Model(start_job, tmp_path)
    model.write("big", "1" * LARGE)
    return model


def start_until_held(model, body):
    model.compile_source("hold.so", HOLD)
    model.write("held", "")
    model.launch(f"job.input('big')\n{body}", wrapper=HOLDING, options=OFTEN)
    wait_until(lambda: len(list(model.folder.glob("waits-*"))) == RANKS, "the openings")


def edit_after_a_save(model):
    """Every agent looks at its open files before a save."""
    model.job.wait_for(lambda status: status["saved"] >= 4)
    with (model.folder / "big").open("r+") as file:
        file.write("2" * LARGE)
    (model.folder / "slow").unlink()


def test_an_input_that_is_slow_to_open_is_watched(model):
    start_until_held(model, f"{READ_ONLY}\n{RATE}")
    time.sleep(SEVERAL_LOOKS_SECONDS)
    (model.folder / "held").unlink()
    edit_after_a_save(model)
    model.expect_refusal("big")


@pytest.mark.parametrize(
    "opening",
    [READ_ONLY, "big = os.open('big', os.O_RDWR)", FREOPEN],
    ids=["to read", "to update", "freopen"],
)
def test_an_input_that_is_replaced_after_the_answer_is_checked_again(model, opening):
    start_until_held(model, f"{opening}\n{RATE}")
    model.write("new", "2" * LARGE)
    (model.folder / "new").rename(model.folder / "big")
    for name in ["held", "slow"]:
        (model.folder / name).unlink()
    model.expect_refusal("big")


def test_an_input_that_takes_the_last_free_descriptor_is_watched(model):
    body = f"""
import resource
lowest = os.dup(0)
os.close(lowest)
limits = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (lowest + 1, limits[1]))
{READ_ONLY}
resource.setrlimit(resource.RLIMIT_NOFILE, limits)
{RATE}"""
    start_until_held(model, body)
    time.sleep(SEVERAL_LOOKS_SECONDS)
    (model.folder / "held").unlink()
    edit_after_a_save(model)
    model.expect_refusal("big")


@pytest.mark.parametrize(
    "child",
    [
        "child = start('cat', stdin=open('big'))",
        "child = start('exec 3<big; cat <&3 & exec 3<&-; wait')",
        "child = start('exec 3<big; cat <&3 &'); child.wait()",
    ],
    ids=["by the worker", "by a shell", "by a shell that ends"],
)
def test_an_input_that_is_handed_to_a_child_is_watched(model, child):
    body = f"""
import functools, subprocess
start = functools.partial(subprocess.Popen, shell=True, stdout=subprocess.PIPE)
{child}
rate = lambda: int(child.stdout.read(1 << 14)[:1])"""
    model.start(f"job.input('big'){body}", options=OFTEN)
    edit_after_a_save(model)
    model.expect_refusal("big")


def test_an_input_gets_the_lowest_descriptor(model):
    model.start(f"os.close(0)\n{READ_ONLY}\n{RATE}\nassert big == 0", "big")
    model.expect_first_version()


def test_an_input_can_take_the_place_of_a_closed_stream(model):
    reopening = FREOPEN.replace("stdin", "stdout").replace(", 0", ", 1")
    model.start(f"os.close(0); os.close(1)\n{reopening}\n{RATE}", "big")
    model.expect_first_version()
