"""The slow and lossy loopback of local benchmarks."""

import concurrent.futures
import os
import socket
import time

import pytest

from harness import network
from harness.runs import parse_run
from local_cluster import BUILD, PATIENCE_SECONDS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
PACKETS = 3000


def send_packets_to_itself(run):
    """Returns the numbers that came, and the shortest time that any of them took."""
    network.enter_namespace()
    with network.shaping(run, BUILD / "bin"), socket.socket(type=socket.SOCK_DGRAM) as end:
        end.bind(("127.0.0.1", 0))
        end.settimeout(PATIENCE_SECONDS)
        numbers: list[int] = []
        delays_s = []
        for first in range(0, PACKETS, 50):
            for number in range(first, first + 50):
                end.sendto(f"{number} {time.monotonic()}".encode(), end.getsockname())
            while not numbers or numbers[-1] < first + 40:
                label, sent_s = end.recv(100).split()
                numbers.append(int(label))
                delays_s.append(time.monotonic() - float(sent_s))
    return numbers, min(delays_s)


def test_packets_come_late_and_in_order_and_one_in_a_hundred_is_lost():
    run = parse_run("polder,tiny,wet,lossy,round_trip_us=20000")
    with concurrent.futures.ProcessPoolExecutor(1) as elsewhere:
        numbers, least_delay_s = elsewhere.submit(send_packets_to_itself, run).result()
    assert numbers == sorted(numbers)
    assert least_delay_s >= 0.010
    assert 10 <= numbers[-1] + 1 - len(numbers) <= 60
