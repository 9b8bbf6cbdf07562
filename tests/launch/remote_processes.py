"""Signals for the processes on a host of the lab."""


def signal_on(lab, host, is_meant, name):
    """`is_meant` gets each command line. A process may have ended meanwhile."""
    listing = lab.run(host, "ps", "-eww", "-o", "pid,args").splitlines()
    pids = " ".join(line.split()[0] for line in listing if is_meant(line))
    lab.run(host, "sh", "-c", f"kill -{name} {pids} || true")


def signal_relay(lab, host, name):
    signal_on(lab, host, lambda command: command.endswith("relay"), name)
