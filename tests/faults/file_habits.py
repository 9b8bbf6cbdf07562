"""Ways in which programs handle files. Each is called for every rank at each of the MOMENTS.

As a program, it runs the habits that its arguments name, each in a folder of that name. Ranks 0 to
2 are one pod, and 3 to 5 the other. The save comes before superstep 4, and the fault in 7,
whose rest is "late".
"""

import ctypes
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import IO, Any, Union

Moment = Union[int, str]
Habit = Callable[[Path, Moment, int], None]

MOMENTS: list[Moment] = ["before", 0, 1, "between", 2, 3, 4, 5, 6, 7, "late", "after"]
HABITS: dict[str, Habit] = {}
open_files: dict[Path, int] = {}
streams: dict[Path, IO[Any]] = {}


def habit(function: Habit) -> Habit:
    HABITS[function.__name__] = function
    return function


def edit(path: Path, at: int, text: object, flags: int = 0) -> None:
    file = os.open(path, os.O_RDWR | flags)
    os.pwrite(file, str(text).encode(), at)
    os.close(file)


def append(path: Path, text: object) -> None:
    with path.open("a") as file:
        print(text, file=file)


@habit
def fills_its_own_file(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == ("before", 3):
        (out / "series").write_text("")
    if isinstance(now, int) and rank == 3:
        edit(out / "series", now, now)


@habit
def clears_old_frames(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == ("before", 3):
        for old in out.glob("frame-*"):
            old.unlink()
        shutil.rmtree(out / "store", ignore_errors=True)
        (out / "store").mkdir()
    if now in (1, 3, 5):
        (out / f"frame-{now}-{rank}").write_text("a tile")
        (out / f"store/{now}.{rank}").write_text("a chunk")


@habit
def removes_a_mark_in_a_superstep(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == ("before", 3):
        (out / "spinning-up").write_text("yes")
    if (now, rank) == (2, 3):
        (out / "spinning-up").unlink()


@habit
def writes_a_table_once(out: Path, now: Moment, rank: int) -> None:
    """A process without Polder's library stands for the ranks that read it at any time."""
    if now in ("before", 5) and rank == 3:
        table = out / f"table-{now}"
        was_whole = table.exists() and (now == "before" or "RESUMED" not in os.environ)
        with table.open("w") as file:
            stranger = {"LD_PRELOAD": "", "POLDER_INPUTS": ""}  # neither heard nor trapped
            seen = subprocess.check_output(["/bin/cat", table], env=stranger)
            file.write("whole")
        assert seen == b"whole" or not was_whole


def merge_parts(out: Path, now: Moment, rank: int, written: Moment, merged: Moment) -> None:
    if now == written:
        (out / f"part-{rank}").write_text(str(rank))
    if (now, rank) == (merged, 3):
        parts = sorted(out.glob("part-*"))
        (out / "new").write_text("".join(part.read_text() for part in parts))
        (out / "new").rename(out / "merged")
        for part in parts:
            part.unlink()


@habit
def merges_between_loops(out: Path, now: Moment, rank: int) -> None:
    merge_parts(out, now, rank, 1, "between")


@habit
def merges_in_a_superstep(out: Path, now: Moment, rank: int) -> None:
    merge_parts(out, now, rank, 4, 5)


@habit
def merges_just_before_the_fault(out: Path, now: Moment, rank: int) -> None:
    merge_parts(out, now, rank, 3, 7)


@habit
def publishes_what_all_have_filled(out: Path, now: Moment, rank: int) -> None:
    """Each of the two may come before the save, in the replay, or just before the fault."""
    for filled, published in (1, "between"), (3, 5), (3, 7), (5, 6), (5, 7):
        name = f"{filled}-{published}"
        if (now, rank) == (filled - 1, 3):
            (out / f"created-{name}.part").write_text("")
        if now == filled:
            edit(out / f"created-{name}.part", rank, rank)
            edit(out / f"file-{name}.part", rank, rank, os.O_CREAT)
            (out / f"folder-{name}.part").mkdir(exist_ok=True)
            (out / f"folder-{name}.part/{rank}").write_text("a tile")
        if (now, rank) == (published, 3):
            shutil.rmtree(out / f"folder-{name}", ignore_errors=True)
            for kind in "created", "file", "folder":
                (out / f"{kind}-{name}.part").rename(out / f"{kind}-{name}")


@habit
def removes_an_old_folder(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == (4, 3):
        (out / "day").mkdir()
    if now == 5:
        (out / f"day/{rank}").write_text("values")
    if (now, rank) == (6, 3):
        shutil.rmtree(out / "day")


@habit
def works_in_a_folder_that_another_pod_renames(out: Path, now: Moment, rank: int) -> None:
    staged = out / "staged"
    if (now, rank) == (1, 0):
        (out / "legend").write_text("a legend")
    if (now, rank) == (4, 3):
        staged.mkdir()
        subprocess.run("cat ../legend >new; mv new by-tool", shell=True, check=True, cwd=staged)
        file, name = tempfile.mkstemp(dir=staged)
        os.close(file)
        os.replace(name, staged / "by-python")
        pattern = ctypes.create_string_buffer(bytes(staged / "XXXXXX"))
        os.close(ctypes.CDLL(None).mkstemp(pattern))
        os.replace(os.fsdecode(pattern.value), staged / "by-c")
    if (now, rank) == (6, 0):
        shutil.rmtree(out / "result", ignore_errors=True)
        staged.rename(out / "result")


@habit
def lists_what_another_pod_removes(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == (4, 3):
        (out / "tile").write_text("1")
        assert os.listdir(out) == ["tile"]
    if (now, rank) == (6, 0):
        (out / "tile").unlink()


@habit
def keeps_versions_by_links(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) in [(4, 3), (5, 4), (6, 0)]:
        (out / f"new-{rank}").write_text(f"superstep {now}")
        (out / f"new-{rank}").rename(out / "latest")
        for link in f"kept-{now}", "newest":
            (out / link).unlink(missing_ok=True)
            os.link(out / "latest", out / link)


@habit
def logs_outside_loops(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) in [("before", 0), ("between", 3), ("after", 0)]:
        append(out / "log", now)


@habit
def appends_by_a_seek(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) in [(3, 0), (4, 3), (5, 4)]:
        file = os.open(out / "log", os.O_RDWR | os.O_CREAT)
        os.lseek(file, 0, os.SEEK_END)
        os.write(file, b"%d" % rank)
        os.close(file)


@habit
def holds_a_file_that_is_renamed(out: Path, now: Moment, rank: int) -> None:
    for turn in ("before", 3), (1, 0), (2, 3), (5, 0):
        path = out / f"{turn[0]}.new"
        if (now, rank) == ("before", 3):
            open_files[path] = os.open(path, os.O_WRONLY | os.O_CREAT)
        if isinstance(now, int) and rank == 3:
            os.pwrite(open_files[path], b"%d" % now, now)
        if (now, rank) == turn:
            path.rename(path.with_suffix(""))


@habit
def passes_values_to_a_mate(out: Path, now: Moment, rank: int) -> None:
    if now in (2, 4, 6) and rank == 3:
        (out / "exchange").write_text(str(now))
    if now in (3, 5, 7) and rank == 4:
        assert int((out / "exchange").read_text()) + 1 == now


@habit
def begins_a_log_anew(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == (4, 3):
        (out / "log").write_text("")
    if now in (5, 6, 7) and rank == 3:
        append(out / "log", now)


@habit
def rewrites_its_status(out: Path, now: Moment, rank: int) -> None:
    if now in ("before", 5) and rank == 3:
        (out / "status").write_text(str(now)[0])


@habit
def holds_a_stream_of_c(out: Path, now: Moment, rank: int) -> None:
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    if (now, rank) == ("before", 3):
        open_files[out] = libc.fopen(bytes(out / "series"), b"w")
    if isinstance(now, int) and rank == 3:
        libc.fseek(ctypes.c_void_p(open_files[out]), ctypes.c_long(now), os.SEEK_SET)
        libc.fputs(b"%d" % now, ctypes.c_void_p(open_files[out]))
    if (now, rank) == ("after", 3):
        libc.fclose(ctypes.c_void_p(open_files[out]))


@habit
def buffers_its_rows(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == ("before", 3):
        streams[out] = (out / "series").open("wb")
    if isinstance(now, int) and rank == 3:
        streams[out].write(b"%d" % now)
    if (now, rank) == ("after", 3):
        streams[out].close()


@habit
def prints_rows_under_a_head(out: Path, now: Moment, rank: int) -> None:
    for mode in "w", "w+":
        path = out / f"{mode}-{rank}.csv"
        if now == "before":
            streams[path] = path.open(mode)
        print(now, "\N{DEGREE SIGN}", file=streams[path])
        if now == "after":
            streams[path].close()


@habit
def prints_rows_by_c(out: Path, now: Moment, rank: int) -> None:
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    path = out / str(rank)
    if now == "before":
        open_files[path] = libc.fopen(bytes(path), b"w")
    libc.fputs(f"{now}\n".encode(), ctypes.c_void_p(open_files[path]))
    if now == "after":
        libc.fclose(ctypes.c_void_p(open_files[path]))


@habit
def reads_back_a_blind_edit(out: Path, now: Moment, rank: int) -> None:
    if now == rank:
        file = os.open(out / "table", os.O_WRONLY | os.O_CREAT)
        os.pwrite(file, b"%d" % rank, rank)
        os.close(file)
        assert (out / "table").read_text().startswith("012345"[: rank + 1])


@habit
def leaves_a_note_for_a_mate(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == (4, 3):
        (out / "note").write_text("3.1")
    if (now, rank) == (5, 4):
        assert (out / "note").read_text() == "3.1"
    if (now, rank) == (6, 0):
        (out / "note").unlink()


@habit
def leaves_versions_for_a_mate(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) in [(4, 3), (6, 0)]:
        (out / f"new-{now}").write_text(str(now))
        (out / f"new-{now}").rename(out / "note")
    if now in (5, 7) and rank == 4:
        assert int(subprocess.check_output(["cat", out / "note"])) + 1 == now


@habit
def logs_in_turn(out: Path, now: Moment, rank: int) -> None:
    if now == rank:
        append(out / "log", now)


@habit
def holds_a_shared_log(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == ("before", 0):
        append(out / "log", now)
    if (now, rank) == (5, 3):
        streams[out] = (out / "log").open("a")
        print(now, file=streams[out], flush=True)
    if (now, rank) == ("after", 3):
        streams[out].close()


@habit
def logs_on_both_sides_of_the_fault(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) in [(0, 0), (7, 3), ("late", 3)]:
        append(out / "log", now)
        append(out / "log", "again")


@habit
def logs_alone(out: Path, now: Moment, rank: int) -> None:
    """Each line tells where it stands."""
    if rank == 3:
        with (out / "log").open("a") as log:
            print(now, log.tell(), file=log)
        if isinstance(now, int):
            assert (out / "log").read_text().splitlines()[-1].startswith(f"{now} ")
        subprocess.run(f"echo {now} >>by-shell", shell=True, check=True, cwd=out)
        file = os.open(out / "by-seek", os.O_RDWR | os.O_CREAT)
        os.write(file, f"{now} {os.lseek(file, 0, os.SEEK_END)}\n".encode())
        os.close(file)


@habit
def logs_with_its_mates(out: Path, now: Moment, rank: int) -> None:
    if rank >= 3:
        append(out / "log", "the same line")


@habit
def holds_its_logs(out: Path, now: Moment, rank: int) -> None:
    for name, buffering in (f"lines-{rank}", 1), (f"blocks-{rank}", 16):
        if now == "before":
            streams[out / name] = (out / name).open("a", buffering)
        log = streams[out / name]
        print(now, "." * 3000, file=log)
        if name.startswith("lines"):
            print(log.tell(), file=log)
        if now == "after":
            log.close()


@habit
def holds_logs_of_c(out: Path, now: Moment, rank: int) -> None:
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    for path in out / f"flushed-{rank}", out / f"filled-{rank}":
        if now == "before":
            open_files[path] = libc.fopen(bytes(path), b"a")
        log = ctypes.c_void_p(open_files[path])
        libc.fputs(f"{now} {'.' * 1500 * ('filled' in path.name)}\n".encode(), log)
        if "flushed" in path.name:
            libc.fflush(log)
        if now == "after":
            libc.fclose(log)


@habit
def writes_rows_through_a_descriptor(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == ("before", 3):
        open_files[out] = os.open(out / "rows", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    if rank == 3:
        os.write(open_files[out], f"{now}\n".encode())


@habit
def blanks_a_table_in_place(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == ("before", 3):
        edit(out / "table", 0, "." * 8, os.O_CREAT)
    if isinstance(now, int) and rank == 3:
        edit(out / "table", now, now)


@habit
def writes_over_each_other_through_open_files(out: Path, now: Moment, rank: int) -> None:
    path = out / str(rank)
    if now == "before":
        open_files[path] = os.open(out / "table", os.O_RDWR | os.O_CREAT)
    if (now, rank) == (4, 3):
        os.pwrite(open_files[path], b"3333333", 0)
    if (now, rank) == (5, 0):
        os.pwrite(open_files[path], b"0000", 1)
    if (now, rank) == (6, 4):
        os.pwrite(open_files[path], b"444", 3)
    if (now, rank) == (7, 1):
        edit(out / "table", 4, 1)


@habit
def empties_its_open_log(out: Path, now: Moment, rank: int) -> None:
    if (now, rank) == ("before", 3):
        streams[out] = (out / "log").open("a", 1)
    if (now, rank) == (5, 3):
        streams[out].truncate(0)
    if rank == 3:
        print(now, file=streams[out])


@habit
def gives_a_new_table_a_head(out: Path, now: Moment, rank: int) -> None:
    if now in (5, 6, 7, "late", "after") and rank == 3:
        append(out / "table", now if (out / "table").exists() else f"head\n{now}")


def act(names: Iterable[str], out: Path, now: Moment, rank: int) -> None:
    for name in names:
        HABITS[name](out / name, now, rank)


def main() -> None:
    import polder

    names = tuple(word.removeprefix("habit:") for word in sys.argv[1:])  # no folder is an input
    with polder.Job() as job:
        job.mailbox("open", "int64")  # so that each boundary waits for every worker
        act(names, Path(), "before", job.rank)
        for step in job.supersteps(2):
            act(names, Path(), step.number, job.rank)
        act(names, Path(), "between", job.rank)
        for step in job.supersteps(6):
            act(names, Path(), 2 + step.number, job.rank)
            if step.number == 5:
                Path(f"../arrived-{os.getpid()}").touch()
                while not os.path.exists("../go"):
                    time.sleep(0.01)
                act(names, Path(), "late", job.rank)
        act(names, Path(), "after", job.rank)


if __name__ == "__main__":
    main()
