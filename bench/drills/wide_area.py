"""Network namespaces for three regions, and the delayed links between them. The kernel needs TUN devices, but no netem."""

import ctypes
import fcntl
import heapq
import itertools
import multiprocessing
import os
import select
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

from faults import CLONE_NEWNET, enter_network_namespace

# The third byte of an address is its site. The operator's site has no delay, and is never cut off.
OPERATOR_SITE = 0
SITES = {"east-1": 1, "east-2": 2, "west": 3}
SITE_COUNT = len(SITES) + 1
NEAR_DELAY_SECONDS = 0.005
FAR_DELAY_SECONDS = 0.035
MAX_QUEUE_SECONDS = 0.25
MTU = 9000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001


def get_delay_seconds(source_site: int, destination_site: int) -> float:
    return FAR_DELAY_SECONDS if SITES["west"] in (source_site, destination_site) else NEAR_DELAY_SECONDS


def open_tunnel(site: int, host_count: int) -> int:
    """Gives the current namespace the addresses of a site, and returns the device that has its packets to other sites."""
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TUN_NO_PI))
    commands = [f"address add 10.0.{site}.{host}/16 dev wan" for host in range(1, host_count + 1)]
    commands.append(f"link set wan mtu {MTU} txqueuelen 10000 up")
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    return device


class WideAreaNetwork:
    """Each direction of a link has a delay, a bandwidth and a queue. This process stays in the operator's site."""

    def __init__(self, host_count: int, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self.namespaces: dict[int, int] = {}
        self.devices: dict[int, int] = {}
        for site in (*SITES.values(), OPERATOR_SITE):
            enter_network_namespace()
            self.namespaces[site] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            self.devices[site] = open_tunnel(site, host_count)
        context = multiprocessing.get_context("fork")
        self.isolated_site = context.RawValue("i", -1)
        self.byte_count = context.RawValue("q", 0)
        self.max_queue_seconds = context.RawValue("d", 0)
        self.router = context.Process(target=self.route_packets, daemon=True)
        self.router.start()

    @contextmanager
    def enter_region(self, region: str) -> Iterator[None]:
        """Processes that start within the block run in the region."""
        set_namespace(self.namespaces[SITES[region]])
        try:
            yield
        finally:
            set_namespace(self.namespaces[OPERATOR_SITE])

    def isolate_region(self, region: str | None) -> None:
        """Drops all packets between a region and the others, or for None, none."""
        self.isolated_site.value = SITES[region] if region else -1

    def take_statistics(self) -> dict[str, float]:
        """Returns the traffic between regions, and its longest wait in a queue, since the last call."""
        statistics = {"link_mb": round(self.byte_count.value / 1e6, 1), "max_queue_ms": round(self.max_queue_seconds.value * 1000)}
        self.byte_count.value = 0
        self.max_queue_seconds.value = 0
        return statistics

    def route_packets(self) -> None:
        sites_by_device = {device: site for site, device in self.devices.items()}
        idle_times: dict[tuple[int, int], float] = {}
        in_flight: list[tuple[float, int, int, bytes]] = []
        sequence = itertools.count()
        while True:
            timeout = max(0, in_flight[0][0] - time.monotonic()) if in_flight else None
            for device in select.select(list(sites_by_device), [], [], timeout)[0]:
                packet = os.read(device, MTU)
                link = (sites_by_device[device], packet[18])
                if packet[0] >> 4 != 4 or link[1] >= SITE_COUNT:
                    continue
                now = time.monotonic()
                if OPERATOR_SITE in link:
                    heapq.heappush(in_flight, (now, next(sequence), link[1], packet))
                elif self.isolated_site.value not in link and idle_times.get(link, 0) - now < MAX_QUEUE_SECONDS:
                    idle_times[link] = max(now, idle_times.get(link, 0)) + len(packet) / self.bytes_per_second
                    self.byte_count.value += len(packet)
                    self.max_queue_seconds.value = max(self.max_queue_seconds.value, idle_times[link] - now)
                    heapq.heappush(in_flight, (idle_times[link] + get_delay_seconds(*link), next(sequence), link[1], packet))
            while in_flight and in_flight[0][0] <= time.monotonic():
                _, _, site, packet = heapq.heappop(in_flight)
                os.write(self.devices[site], packet)


def set_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot enter a network namespace")
