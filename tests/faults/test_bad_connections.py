"""Bad input on a local job's own ports gets nowhere, and does not disturb it."""

import contextlib
import random
import resource
import socket
import ssl

from faults.injuries import rollbacks, wait_until_whole
from faults.mixer import Mixer
from local_cluster import program, run

PORTS_PER_AGENT = 4


def tls_context(key):
    """A job key is a certificate with its private key, so it can stand in for a machine's."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if key:
        context.load_cert_chain(key)
    return context


def reply_to(port, data, context=None):
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        link = stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=0.1))
        if context:
            link = stack.enter_context(context.wrap_socket(link))
        link.sendall(data)
        return link.recv(4096)
    return b""


def test_no_key_a_wrong_key_and_malformed_frames(start_mixer, tmp_path):
    mixer, job = start_mixer("2x3")
    machines = wait_until_whole(job)["machines"]
    run(program("polder"), "keygen", tmp_path / "other")
    noise = random.Random(1)
    for machine in machines:
        first = int(machine["address"].rsplit(":", 1)[1])
        for port in range(first, first + PORTS_PER_AGENT):
            reply_to(port, noise.randbytes(5000))
            for key in (None, tmp_path / "other"):
                assert reply_to(port, b"GET /version HTTP/1.0\r\n\r\n", tls_context(key)) == b""
            for junk in (noise.randbytes(5000), b"\xff" * 64, b"\x10" + bytes(63)):
                reply_to(port, junk, tls_context(job.directory / "key"))
    mixer.finish(job)
    assert rollbacks(job.status()) == [0, 0]


def test_silent_callers_cannot_use_up_an_agents_files(start_job, tmp_path):
    most_files = 400
    mixer = Mixer(tmp_path / "mixer", "3")
    options = "--shape 3 --local 3 --save-every job=5"
    job = start_job(options, *mixer.command, prefix=["prlimit", f"--nofile={most_files}"])
    agent = wait_until_whole(job)["machines"][0]
    sockets = run("ss", "-Hltnp").stdout.splitlines()
    addresses = [line.split()[3] for line in sockets if f"pid={agent['pid']}," in line]
    assert len(addresses) == 2
    _, own_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (own_limit, own_limit))
    with contextlib.ExitStack() as callers:
        for address in addresses * most_files:
            port = int(address.rsplit(":", 1)[1])
            callers.enter_context(socket.create_connection(("127.0.0.1", port)))
        mixer.finish(job)
