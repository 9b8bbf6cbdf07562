"""Polder once it is installed, used outside the checkout by an ordinary user."""

import os
import re
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from local_cluster import BUILD, ROOT, SANITIZER, Job, program, run
from scripted import PROTECTED, finish_through_a_crash

# A user's program cannot link to a library that was built with sanitizers.
pytestmark = pytest.mark.skipif(bool(SANITIZER), reason="needs a plain build")

HEAT = ["64", "40"]
NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def must(*command):
    result = run(*command, seconds=3600)
    assert result.status == 0, result.stdout[-2000:] + result.stderr
    return result.stdout


class User:
    """Somebody with a home folder, and with Polder under `prefix`."""

    def __init__(self, home, prefix, enter=()):
        self.home = home
        self.prefix = prefix
        variables = {"HOME": home, "PATH": f"{prefix}/bin:/usr/bin", "OPENBLAS_NUM_THREADS": 1}
        if prefix != Path("/usr"):
            variables["CMAKE_PREFIX_PATH"] = prefix
            variables["PKG_CONFIG_PATH"] = prefix / "lib/pkgconfig"
            variables["PYTHONPATH"] = prefix / "lib/python3/dist-packages"
        self._shell = [*enter, *(NOBODY if os.geteuid() == 0 else []), "env", "-C", str(home)]
        # A compiler cache of whoever runs the tests is not this user's to write to.
        self._shell += ["-u", "CMAKE_C_COMPILER_LAUNCHER", "-u", "CMAKE_CXX_COMPILER_LAUNCHER"]
        self._shell += [f"{name}={value}" for name, value in variables.items()]

    def run(self, line):
        return must(*self._shell, "sh", "-ec", line)

    def run_through_a_crash(self, line):
        # The installed command takes the place of the one in the build folder.
        prefix = [*self._shell, "sh", "-c", 'exec polder "$@"']
        directory = Path(tempfile.mkdtemp(dir=self.home))
        directory.chmod(0o777)
        job = Job(directory, PROTECTED.split(), shlex.split(line), prefix=prefix)
        try:
            return finish_through_a_crash(job).stdout
        finally:
            job.close()

    def copy_examples(self):
        shutil.copy(ROOT / "tests/install/project/CMakeLists.txt", self.home)
        self.run(f"cp -r {self.prefix}/share/doc/polder/examples/* .")


def check_forecast(user):
    forecast = "polder-flood river-town/scenario.toml --out results"
    user.run("river-town/make_terrain.py; sed -i s/7200/600/ river-town/scenario.toml")
    together = user.run(f"polder run {PROTECTED} --dir flood -- {forecast}")
    assert together.splitlines()[-1] == user.run(forecast + "-alone").splitlines()[-1]
    assert (user.home / "results/results.zarr").is_dir()


def check_programs(user, *programs):
    for line in programs:
        line = shlex.join([*line.split(), *HEAT])
        assert user.run_through_a_crash(line) == user.run(line)


def check_everything(user):
    user.copy_examples()
    assert user.run("polder --version") == must(program("polder"), "--version")
    check_forecast(user)
    user.run("cmake -G Ninja -B build && cmake --build build")
    user.run("cc heat.c -o heat-pc $(pkg-config --cflags --libs polder)")
    assert user.run("./heat-pc 16 2") == user.run("build/heat-c 16 2") != ""
    assert user.run("build/heat3d 20 9") == user.run("/usr/bin/python3 heat3d.py 20 9") != ""
    module = "$(pkg-config --variable=fortran_module polder)"
    user.run(f"gfortran {module} heat.f90 -o heat-f $(pkg-config --cflags --libs polder)")
    assert user.run("./heat-f").startswith("hottest")
    user.run("polder-mpifort heat_mpi.f90 -o heat-mpi")
    together = user.run(f"polder run {PROTECTED} --dir mpi -- ./heat-mpi 64 40")
    assert together == user.run("./heat-mpi 64 40") != ""
    check_programs(user, "build/heat", "/usr/bin/python3 heat.py")


@pytest.fixture
def top():
    """A folder that an ordinary user can reach, with a home in it."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        (folder / "home").mkdir()
        (folder / "home").chmod(0o777)
        yield folder


@pytest.fixture
def system(top):
    """Runs a command on a copy of this system that has no etcd, and no network but loopback."""
    if os.geteuid() != 0:
        pytest.skip("installing a package takes root")
    steps = ["ip link set lo up", f"mkdir {top}/layers", f"mount -t tmpfs none {top}/layers"]
    for number, folder in enumerate(["/usr", "/etc", "/var"]):
        upper, work = f"{top}/layers/upper{number}", f"{top}/layers/work{number}"
        layers = f"lowerdir={folder},upperdir={upper},workdir={work}"
        steps += [f"mkdir {upper} {work}", f"mount -t overlay -o {layers} overlay {folder}"]
    script = "\n".join([*steps, "rm /usr/bin/etcd", "echo ready", "exec cat"])
    command = ["unshare", "--mount", "--net", "sh", "-ec", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout and holder.stdout.readline() == b"ready\n"
        yield ["nsenter", f"--target={holder.pid}", "--mount", "--net"]


def test_the_debian_package(top, system):
    quickly = "CPACK_DEBIAN_COMPRESSION_TYPE=zstd"
    must("cpack", "--config", BUILD / "CPackConfig.cmake", "-D", quickly, "-B", top)
    (package,) = top.glob("*.deb")
    assert not re.search(r"\betcd", must("dpkg-deb", "--field", package, "Depends", "Recommends"))
    must(*system, "dpkg", "--install", package)
    assert not any(word in must(*system, "dpkg", "-L", "polder") for word in ("systemd", "/etc/"))
    check_everything(User(top / "home", Path("/usr"), system))


@pytest.mark.long
def test_an_installed_tree_can_be_moved_and_a_project_can_fetch_the_source(top):
    must("cmake", "--install", BUILD, "--prefix", top / "first")
    user = User(top / "home", (top / "first").rename(top / "moved"))
    user.copy_examples()
    user.run("cmake -G Ninja -B found && cmake --build found --target heat-c")
    user.run("cc heat.c -o heat-pc $(pkg-config --cflags --libs polder)")
    assert user.run("./heat-pc 16 2") == user.run("found/heat-c 16 2") != ""
    assert user.run("/usr/bin/python3 heat.py 16 2")

    url, commit = publish(user)
    user.run(f"cmake -G Ninja -B build -D POLDER_URL={url} -D POLDER_TAG={commit}")
    user.run("cmake --build build --target heat-c")
    check_programs(user, "build/heat-c")


def publish(user):
    """Makes a repository of the user's own out of the checkout's last commit."""
    must("git", "-C", ROOT, "archive", "-o", user.home / "source.tar", "HEAD")
    user.run("git init -q origin; cd origin; tar xf ../source.tar; git add .")
    user.run("git -C origin -c user.name=user -c user.email=user@localhost commit -qm Polder")
    return f"file://{user.home}/origin", user.run("git -C origin rev-parse HEAD").strip()


def test_a_user_builds_and_installs_from_git(top, request):
    if not request.config.getoption("--from-git"):
        pytest.skip("compiles everything again: pass --from-git")
    user = User(top / "home", top / "home/prefix")
    user.run(
        f"""git clone -q {publish(user)[0]} source; cd source
        cmake --preset release -D POLDER_BUILD_TESTS=OFF; cmake --build --preset release -j8
        cmake --install build/release --prefix {user.prefix}; cd; rm -rf source"""
    )
    check_everything(user)


def test_the_library_has_a_name_that_no_released_program_asks_for():
    dynamic = run("readelf", "--dynamic", BUILD / "libpolder.so").stdout
    assert "soname: [libpolder.so." in dynamic and "[libpolder.so.0.1]" not in dynamic
