"""Hosts for `polder run --hosts`: namespaces with a real sshd each, on a network with no route out. It takes root.

The script itself becomes the launching machine. Each host has its own copy of `HOME`, and all share `SHARED`.
"""
import atexit
import ctypes
import os
import signal
import subprocess
import textwrap
import time
from pathlib import Path

from rig import POLDER, PYTHON, WORK, Job, broken, own_processes, run, send

HOME, SHARED = WORK / "home", WORK / "shared"
NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
os.environ["OMP_NUM_THREADS"] = "1"
for folder in (HOME, SHARED):
    folder.mkdir()
for folder in (WORK, HOME, SHARED):
    folder.chmod(0o755)

PREAMBLE = f"""import os, shutil, socket, sys, time
from pathlib import Path
import numpy as np
import polder
SHARED = Path({str(SHARED)!r})
def told(word): return (SHARED / word).exists()
def crawl(word="finish", seconds=0.1):
    if not told(word): time.sleep(seconds)
def wait_for(word):
    while not told(word): time.sleep(0.02)
"""


def program(text, name="model.py"):
    (SHARED / name).write_text(PREAMBLE + textwrap.dedent(text))
    return [PYTHON, SHARED / name]


def counter(lines):
    """Prints 0, 1, ... ten times a second, and at full speed once it is told to finish."""
    return program(
        f"""
        with polder.Job() as job:
            for step in job.supersteps({lines}):
                crawl()
                if job.rank == 0: step.print(str(step.number))
        """
    )


def tell(word):
    (SHARED / word).touch()


def happens(test, limit, gap=0.05):
    deadline = time.monotonic() + limit
    while not test():
        if time.monotonic() > deadline:
            return False
        time.sleep(gap)
    return True


def wait_until(what, test, limit=60, gap=0.05):
    if not happens(test, limit, gap):
        broken(f"never saw {what}")


def sh(text, prefix=()):
    done = run(*prefix, "sh", "-ec", text)
    if done.returncode:
        broken(f"`{text}` failed: {done.stderr[-300:]}")
    return done.stdout


def own_namespaces():
    """Gives the script a network, mounts and a host name of its own."""
    if os.geteuid() != 0 or ctypes.CDLL(None).unshare(0x40000000 | 0x00020000 | 0x04000000) != 0:
        broken("making namespaces takes root")
    sh("mount --make-rprivate /; ip link set lo up; hostname head")


def small_disk(folder, mib):
    folder.mkdir(parents=True, exist_ok=True)
    sh(f"mount -t tmpfs -o size={mib}m none {folder}")
    atexit.register(lambda: run("umount", "-l", folder))


def processes(*words):
    """The script's processes on the launching machine whose command line has all these words."""
    found = []
    for pid in own_processes():
        try:
            line = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except OSError:
            continue
        if all(
            any(part == word or part.endswith(word) and word[0] == "/" for part in line)
            for word in words
        ):
            found.append(pid)
    return found


def last_words(job):
    return " ".join(job.err.strip().splitlines()[-1:]).replace(str(WORK), "")[:220]


def root_of(job):
    """The host of the machine that prints."""
    return next(
        m["host"]
        for m in job.until("a root", lambda s: any(m["root"] for m in s["machines"]))["machines"]
        if m["root"]
    )


class Lab:
    def __init__(self, names="abc", as_nobody=False):
        own_namespaces()
        self.names, self._first, self._cables = list(names), {}, 0
        self.address = {name: f"10.91.0.{n}" for n, name in enumerate(["head", *names], 1)}
        keys = WORK / "ssh"
        keys.mkdir()
        (keys / "hosts").write_text(
            "127.0.0.1 localhost\n" + "".join(f"{a} {n}\n" for n, a in self.address.items())
        )
        sh(
            f"""mount --bind {keys}/hosts /etc/hosts; mount -t tmpfs none /run; mkdir /run/sshd
            ip link add eth0 up type bridge; ip link set eth0 address 02:00:00:00:00:ff; ip address add 10.91.0.1/24 dev eth0
            for key in host user; do ssh-keygen -q -t ed25519 -N '' -f {keys}/$key; done"""
        )
        (keys / "known").write_text("* " + (keys / "host.pub").read_text())
        force = (
            f"ForceCommand exec {' '.join(NOBODY)} sh -c \"$SSH_ORIGINAL_COMMAND\"\n" * as_nobody
        )
        (keys / "sshd").write_text(
            f"HostKey {keys}/host\nAuthorizedKeysFile {keys}/user.pub\nPasswordAuthentication no\n"
            f"StrictModes no\nPidFile none\nLogLevel ERROR\nSetEnv HOME={keys}\n{force}"
        )
        (keys / "config").write_text(
            f"IdentityFile {keys}/user\nIdentitiesOnly yes\nIdentityAgent none\n"
            f"UserKnownHostsFile {keys}/known\nKexAlgorithms curve25519-sha256\n"
        )
        atexit.register(lambda: [send(pid, signal.SIGKILL) for pid in self._first.values()])
        for host in names:
            self.disk(host).mkdir(parents=True)
            if as_nobody:
                os.chown(self.disk(host), 65534, 65534)
            self.power_on(host)

    def disk(self, host):
        return WORK / "disks" / host

    def on(self, host):
        return [
            "nsenter",
            f"--target={self._first[host]}",
            "--net",
            "--mount",
            "--uts",
            "--pid",
            "env",
            "-C",
            str(HOME),
        ]

    def sh(self, host, text):
        return sh(text, self.on(host))

    def power_on(self, host):
        holder = subprocess.Popen(
            "unshare --net --mount --uts --pid --fork --kill-child --mount-proc bash -c".split()
            + ["echo; sleep infinity & wait"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        if holder.stdout.readline() != b"\n":
            broken("cannot make a host")
        self._first[host] = first = int(
            Path(f"/proc/{holder.pid}/task/{holder.pid}/children").read_text()
        )
        self._cables += 1
        sh(f"ip link add cable{self._cables} up master eth0 type veth peer eth0 netns {first}")
        self.sh(
            host,
            f"""hostname {host}; mount --bind {self.disk(host)} {HOME}; ip link set lo up
            ip link set eth0 address 02:00:00:00:00:{self.names.index(host):02x} up; ip address add {self.address[host]}/24 dev eth0""",
        )
        self.start_sshd(host)

    def power_off(self, host):
        self.sh(host, "ip link set eth0 down")
        send(self._first.pop(host), signal.SIGKILL)

    def start_sshd(self, host):
        subprocess.Popen(
            [*self.on(host), "/usr/sbin/sshd", "-D", "-e", "-f", WORK / "ssh/sshd"],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        wait_until("sshd", lambda: self.sh(host, "ss -Hltn sport = 22"))

    def pids(self, host, text):
        """Of the processes on that host whose command line has the text, as that host numbers them."""
        lines = run(*self.on(host), "ps", "-eww", "-o", "pid=,args=").stdout.splitlines()
        return [line.split()[0] for line in lines if text in line]

    def stop_sshd(self, host):
        """Its connections close, and new ones are refused."""
        self.sh(host, f"kill -9 {' '.join(self.pids(host, 'sshd'))} || true")

    def drop_ssh(self, host, drop=True, client_port=None):
        """Loses the packets of ssh, or of one connection, in both directions. The job's own ports stay open."""
        verb = "add" if drop else "del"
        self.sh(
            host,
            (
                f"ip rule {verb} ipproto tcp sport 22"
                f" {f'dport {client_port}' if client_port else ''} blackhole"
            ),
        )
        sh(
            f"ip rule {verb} to {self.address[host]} ipproto tcp dport 22"
            f" {f'sport {client_port}' if client_port else ''} blackhole"
        )

    def client_ports(self, host):
        return [
            line.split()[-2].rsplit(":")[-1]
            for line in sh(f"ss -Htn state established dst {self.address[host]}:22").splitlines()
        ]

    def agents(self, host):
        return self.pids(host, "--job-dir")

    def launch(self, flags, command, name="job", hosts=None, **options):
        listed = SHARED / f"hosts-{name.replace('/', '-')}"
        listed.write_text("".join(f"{host}\n" for host in hosts or self.names))
        flags = flags.split() + [
            "--hosts",
            listed,
            "--ssh",
            f"ssh -F {WORK}/ssh/config",
            "--env",
            "PYTHONDONTWRITEBYTECODE",
        ]
        if "--dead-after" not in flags:
            flags += ["--dead-after", "3"]  # the machine that runs this may be busy
        return Job(f"home/{name}", flags, command, **({"cwd": HOME} | options))

    def lose_launcher(self, job):
        """Kills all that the job has on the launching machine."""
        job.process.kill()
        for pid in processes("stand-in") + processes("ssh", "-T"):
            send(pid, signal.SIGKILL)
        job.wait()

    def polder(self, host, *words, **options):
        return run(*self.on(host), POLDER, *words, **options)
