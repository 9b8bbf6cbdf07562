"""A few hosts on a network of their own, made of namespaces, with a real sshd or a real Slurm.

Each host has its own name, processes and copy of the folder `lab.work`. All share `lab.shared`. The
head node, where jobs are launched, sees the same `lab.work` as the test. Nothing has a route out.
"""

import contextlib
import ipaddress
import os
import shutil
import signal
import subprocess
from pathlib import Path

from local_cluster import wait_until

HEAD = "head"
NETWORK = ipaddress.ip_network("10.91.0.0/16")


class Lab:
    def __init__(self, folder, names):
        self.folder = folder
        self.names = list(names)
        self.work = folder / "work"
        self.shared = folder / "shared"
        self._addresses = {name: NETWORK[n] for n, name in enumerate([HEAD, *names], 1)}
        self._holders = {}  # by host: unshare, and the first process of the host
        self._daemons = []
        self._cables = 0
        self.work.mkdir()
        self.shared.mkdir()

    def on(self, host):
        """The words that run a command on a host, in the work folder."""
        kinds = ["--net", "--mount", "--uts"] + ["--pid"] * (host != HEAD)
        return ["nsenter", f"--target={self._holders[host][1]}", *kinds, "env", "-C", self.work]

    def run(self, host, *command):
        done = subprocess.run([*self.on(host), *map(str, command)], capture_output=True, text=True)
        assert done.returncode == 0, f"{command} on {host}: {done.stdout}{done.stderr}"
        return done.stdout

    def serve(self, host, *command):
        with (self.folder / f"{host}.log").open("a") as log:
            words = [*self.on(host), *command]
            self._daemons.append(
                subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            )

    def disk(self, host):
        return self.folder / "disks" / host

    def power_on(self, host):
        namespaces = "unshare --net --mount --uts --pid --fork --kill-child".split()
        own_processes = ["--mount-proc"] * (host != HEAD)
        holder = subprocess.Popen(
            [*namespaces, *own_processes, "bash", "-c", "echo; sleep infinity & wait"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        assert holder.stdout and holder.stdout.readline() == b"\n", "cannot make namespaces"
        first = int(Path(f"/proc/{holder.pid}/task/{holder.pid}/children").read_text())
        self._holders[host] = (holder, first)

        # As on Debian, a host's own name is a loopback address to itself.
        known = {**self._addresses, "localhost": "127.0.0.1"}
        if host != HEAD:
            known[host] = "127.0.1.1"
        names = self.folder / f"{host}.hosts"
        names.write_text("".join(f"{address} {name}\n" for name, address in known.items()))
        self._script(
            host,
            f"hostname {host}; mount --bind {names} /etc/hosts; ip link set lo up",
            "mount -t tmpfs none /run; mkdir /run/sshd",
            "ip link add docker0 up type bridge; ip address add 172.17.0.1/16 dev docker0",
        )
        if host != HEAD:
            self.disk(host).mkdir(parents=True, exist_ok=True)
            self._script(host, f"mount --bind {self.disk(host)} {self.work}")
        self._plug_in(host, first)

    def _plug_in(self, host, first):
        if host == HEAD:
            self._script(host, "ip link add eth0 up type bridge")
        else:
            self._cables += 1
            cable = f"cable{self._cables}"
            self._script(
                HEAD, f"ip link add {cable} up master eth0 type veth peer eth0 netns {first}"
            )
            self._script(host, "ip link set eth0 up")
        self._script(
            host,
            f"ip link set eth0 address 02:00:00:00:00:{list(self._addresses).index(host):02x}",
            f"ip address add {self._addresses[host]}/24 dev eth0; ip route add default dev eth0",
        )

    def power_off(self, host):
        """Ends everything on the host, with no word to its peers."""
        self._script(host, "ip link set eth0 down")
        self._kill(host)

    def power_off_all(self):
        """So that no host sees another go."""
        for host in self.names:
            os.kill(self._holders[host][1], signal.SIGKILL)
        for host in self.names:
            self._holders.pop(host)[0].communicate()

    def replace(self, host):
        """Another machine under the same name, with an empty disk."""
        self.power_off(host)
        shutil.rmtree(self.disk(host))
        self.power_on(host)

    def close(self):
        for host in list(self._holders):
            self._kill(host)
        for daemon in self._daemons:
            daemon.kill()
            daemon.wait()
        for log in sorted(self.folder.glob("*.log")):
            print(f"--- {log.name}\n{log.read_text(errors='replace')[-2000:]}")

    def _kill(self, host):
        holder, first = self._holders.pop(host)
        os.kill(first, signal.SIGKILL)
        holder.communicate()

    def _script(self, host, *lines):
        self.run(host, "sh", "-ec", "\n".join(lines))

    def wait_for_port(self, host, port):
        wait_until(lambda: self.run(host, "ss", "-Hltn", f"sport = {port}"), f"{host}:{port}", 60)


class RoutedLab(Lab):
    """For more hosts than the kernel learns neighbours. The head routes, and none is learned."""

    def _plug_in(self, host, first):
        address, head, mac = self._addresses[host], self._addresses[HEAD], "02:00:00:00:00:01"
        if host == HEAD:
            self._script(host, f"ip address add {head} dev lo; sysctl net.ipv4.ip_forward=1")
            return
        cable = f"cable{first}"
        ends = f"{cable} address {mac} type veth peer eth0 address {mac} netns {first}"
        self._script(HEAD, f"ip link add {ends}")
        for end, link, far in (HEAD, cable, address), (host, "eth0", head):
            self._script(
                end,
                f"ip link set {link} up; ip route add {far} dev {link}",
                f"ip neighbour add {far} lladdr {mac} dev {link}",
            )
        self._script(host, f"ip address add {address} dev eth0; ip route add default via {head}")


@contextlib.contextmanager
def open_lab(folder, names, kind=Lab):
    with contextlib.closing(kind(folder, names)) as lab:
        for host in [HEAD, *names]:
            lab.power_on(host)
        yield lab


def process_with(job, *arguments):
    for pid in job.processes():
        with contextlib.suppress(OSError):
            if set(arguments) <= set(Path(f"/proc/{pid}/cmdline").read_text().split("\0")):
                return pid
    raise LookupError(arguments)


def stand_in_of(job, machine):
    """The process on the head node that represents an entry of the status's "machines"."""
    return process_with(job, "stand-in", f"--dir={machine['dir']}")


class Ssh:
    """An sshd on every host, which knows one key that is made for the test."""

    def __init__(self, lab):
        self._lab = lab
        keys = lab.folder
        for name in ("host_key", "user_key"):
            lab.run(HEAD, "ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", keys / name)
        (keys / "known_hosts").write_text("* " + (keys / "host_key.pub").read_text())
        (keys / "sshd_config").write_text(
            f"HostKey {keys}/host_key\nAuthorizedKeysFile {keys}/user_key.pub\n"
            "PasswordAuthentication no\nStrictModes no\nPidFile none\nLogLevel ERROR\n"
            "AcceptEnv *SAN_OPTIONS\n"
            # A shell that a test kills must not be in the middle of the user's own start-up files.
            f"SetEnv HOME={keys}\n"
        )
        (keys / "ssh_config").write_text(
            f"IdentityFile {keys}/user_key\nIdentitiesOnly yes\nIdentityAgent none\n"
            "SendEnv *SAN_OPTIONS\n"  # the sanitizers' suppressions and log files
            f"UserKnownHostsFile {keys}/known_hosts\nHost first\n  HostName {lab.names[0]}\n"
        )
        self.command = f"ssh -F {keys}/ssh_config"
        for host in lab.names:
            self.serve(host)

    def serve(self, host):
        self._lab.serve(host, "/usr/sbin/sshd", "-D", "-e", "-f", self._lab.folder / "sshd_config")
        self._lab.wait_for_port(host, 22)


def start_slurm(lab, switches=None):
    """Returns the variables that lead Slurm's commands to this cluster."""
    folder = lab.folder / "slurm"
    folder.mkdir()
    settings = {
        "ClusterName": "lab",
        "SlurmctldHost": f"{HEAD}(10.91.0.1)",
        "AuthInfo": f"socket={folder}/munge",
        "StateSaveLocation": folder,
        "SlurmdSpoolDir": "/run/slurmd",
        "ProctrackType": "proctrack/linuxproc",
        "SelectType": "select/cons_tres",
        "SlurmdParameters": "config_overrides",
        "SlurmdTimeout": 10,
        "MailProg": "/bin/true",
        "NodeName": f"{','.join(lab.names)} CPUs=2 Gres=gpu:2",
        "GresTypes": "gpu",
        "PartitionName": "all Nodes=ALL Default=YES",
    }
    if switches:
        settings["TopologyPlugin"] = "topology/tree"
        lines = [f"SwitchName={name} Nodes={nodes}\n" for name, nodes in switches.items()]
        lines.append(f"SwitchName=top Switches={','.join(switches)}\n")
        (folder / "topology.conf").write_text("".join(lines))
    path = folder / "slurm.conf"
    path.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
    for name, device in (("gpu0", "/dev/null"), ("gpu1", "/dev/zero")):
        (folder / name).symlink_to(device)
    (folder / "gres.conf").write_text(f"Name=gpu Flags=nvidia_gpu_env File={folder}/gpu[0-1]\n")
    env = ["env", f"SLURM_CONF={path}"]

    lab.run(HEAD, "/usr/sbin/mungekey", f"--keyfile={folder}/munge.key")
    files = [f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed")]
    lab.serve(HEAD, "/usr/sbin/munged", "-F", "--force", f"--socket={folder}/munge", *files)
    wait_until((folder / "munge").exists, "munged", 60)
    lab.serve(HEAD, *env, "/usr/sbin/slurmctld", "-D")
    lab.wait_for_port(HEAD, 6817)
    for host in lab.names:
        lab.serve(host, *env, "/usr/sbin/slurmd", "-D")
    wait_until(lambda: lab.run(HEAD, *env, "sinfo", "-ho%t") == "idle\n", "the nodes", 60)
    return {"SLURM_CONF": str(path)}
