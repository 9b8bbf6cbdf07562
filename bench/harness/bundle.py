"""Copies the programs, and all that they load, to one folder that works on a bare Debian 12."""

import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from .runs import UsageError
from .scenarios import COAST

BENCH = Path(__file__).resolve().parents[1]
PROGRAMS = ["polder", "polder-flood", "bench-*", "example-*", "mpi-*", "libpmi-client.so"]
GIS_MODULE = Path("lib/polder/flood-gis.so")
PYTHON_PACKAGES = Path("/usr/lib/python3/dist-packages")
FONTS = Path("/usr/share/fonts/truetype/dejavu")
SYSTEM_LIBRARIES = Path("/usr/lib/x86_64-linux-gnu")
# These belong with the machine's own loader.
C_LIBRARY = re.compile(r"lib(c|m|dl|rt|pthread|resolv|util)\.so|ld-linux")
# Open MPI's plugins for hardware that the benchmarks do not use. They would load it all the same.
UNUSED_PLUGINS = re.compile(r"ofi|openib|psm|ucx|ext3x|romio|dbg")

ACTIVATE = """\
# Source this from bash to use the bundle.
bundle=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
export PATH=$bundle/bin:$bundle/bench:$PATH
export LD_LIBRARY_PATH=$bundle/lib
export OMPI_MCA_mca_base_component_path=$bundle/lib/openmpi
export OPAL_PKGDATADIR=$bundle/share/openmpi
export PYTHONPATH=$bundle/lib/python
export PROJ_DATA=$bundle/share/proj
export UDUNITS2_XML_PATH=$bundle/share/udunits/udunits2.xml
export FONTCONFIG_FILE=$bundle/share/fonts/fonts.conf
"""
FONT_SETTINGS = """\
<fontconfig><dir prefix="relative">.</dir><cachedir prefix="xdg">fontconfig</cachedir></fontconfig>
"""
# Runs the script that its arguments name, and lists the files of the modules that this imported.
LIST_MODULES = """\
import runpy, sys
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
for module in list(sys.modules.values()):
    print(vars(module).get("__file__"))
"""


def _needed_libraries(files: list[Path]) -> set[Path]:
    listing = subprocess.run(["ldd", *files], capture_output=True, text=True).stdout
    paths = map(Path, re.findall(r"=> (/\S+)", listing))
    return {path for path in paths if not C_LIBRARY.match(path.name)}


def _copy(files: list[Path], folder: Path) -> list[Path]:
    folder.mkdir(parents=True, exist_ok=True)
    for file in files:
        shutil.copy2(file, folder)
    return files


def _copy_modules_of_coast(folder: Path) -> list[Path]:
    with tempfile.TemporaryDirectory() as scratch:
        command = [sys.executable, "-c", LIST_MODULES, str(COAST), scratch, "--cells=64"]
        paths = map(Path, subprocess.check_output(command, text=True).splitlines())
    modules = [path for path in paths if path.is_relative_to(PYTHON_PACKAGES)]
    for module in modules:
        _copy([module], folder / module.parent.relative_to(PYTHON_PACKAGES))
    return [module for module in modules if module.suffix == ".so"]


def _copy_gis(module: Path, target: Path) -> list[Path]:
    """All that making a scenario and running it need. Returns what will be loaded."""
    _copy([Path("/usr/share/proj/proj.db")], target / "share" / "proj")
    _copy(list(Path("/usr/share/xml/udunits").glob("*.xml")), target / "share" / "udunits")
    _copy([FONTS / "DejaVuSans.ttf", FONTS / "DejaVuSans-Bold.ttf"], target / "share" / "fonts")
    (target / "share" / "fonts" / "fonts.conf").write_text(FONT_SETTINGS)
    _copy([COAST], target / "bench")
    loaded = _copy([module], target / GIS_MODULE.parent)
    return loaded + _copy_modules_of_coast(target / "lib" / "python")


def bundle(programs: Path, target: Path) -> None:
    etcd = shutil.which("etcd")
    if not etcd or not (programs / "polder").exists():
        raise UsageError(f"a bundle needs etcd on the PATH and a build in {programs}")
    if target.exists() and any(target.iterdir()):
        if not (target / "activate").exists():
            raise UsageError(f"{target} holds something else; give another --to")
        shutil.rmtree(target)
    target.mkdir(parents=True, exist_ok=True)
    (target / "activate").write_text(ACTIVATE)

    built = [path for pattern in PROGRAMS for path in programs.glob(pattern)]
    loaded = _copy([*built, Path(etcd)], target / "bin")
    if (module := programs.resolve().parent / GIS_MODULE).exists():
        loaded += _copy_gis(module, target)
    if any(programs.glob("*.openmpi")):
        plugins = (SYSTEM_LIBRARIES / "openmpi/lib/openmpi3").glob("*.so")
        used = [plugin for plugin in plugins if not UNUSED_PLUGINS.search(plugin.name)]
        loaded += _copy(used, target / "lib" / "openmpi")
        _copy(list(Path("/usr/share/openmpi").glob("help-*.txt")), target / "share" / "openmpi")
    if any(programs.glob("*.mpich")):
        # UCX looks for its plugins beside itself. This one copies between local processes.
        loaded += _copy([SYSTEM_LIBRARIES / "ucx/libuct_cma.so.0"], target / "lib" / "ucx")
    _copy(sorted(_needed_libraries(loaded)), target / "lib")

    _copy([BENCH / "polder-bench", BENCH / "mpi-launcher"], target / "bench")
    _copy(list(BENCH.glob("harness/*.py")), target / "bench" / "harness")
    subprocess.run([programs / "polder", "keygen", target / "job.key"], check=True)
    size_bytes = sum(path.stat().st_size for path in target.rglob("*"))
    print(f"{target} holds {size_bytes >> 20} MiB; use it with `source {target}/activate`")
