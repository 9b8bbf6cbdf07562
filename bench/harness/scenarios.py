"""The files of the workload `coast`: each host makes the scenario, and one gets the results."""

import shutil
import subprocess
import sys
import zlib
from pathlib import Path

from .runs import Run

COAST = Path(__file__).resolve().parents[1] / "coast.py"


def make_scenario(run: Run, data: Path) -> None:
    """Unless an earlier run has left it there."""
    folder = data / run.scenario
    if folder.exists():
        return
    draft = data / f"{run.scenario}.draft"
    shutil.rmtree(draft, ignore_errors=True)
    options = dict(cells=run.cells, seed=run.land, duration=run.duration, frames=run.frames)
    words = [f"--{name}={value}" for name, value in options.items()]
    subprocess.run([sys.executable, COAST, draft, *words], check=True)
    draft.rename(folder)


def describe_results(folder: Path) -> list[str]:
    """A line, if that folder has a forecast's final files."""
    if not (folder / "map.png").exists():
        return []
    checksum, size_bytes = 0, 0
    files = sorted(path for path in folder.rglob("[!.]*") if path.is_file())
    for path in files:
        with path.open("rb") as file:
            while part := file.read(1 << 24):
                checksum, size_bytes = zlib.crc32(part, checksum), size_bytes + len(part)
    return [f"results: {len(files)} files, {size_bytes / 1e6:.1f} MB, checksum {checksum:08x}"]
