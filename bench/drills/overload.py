"""Drills that offer more writes than the cluster can take."""

import http.client
import itertools
import os
import random
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from urllib.parse import urlsplit

from cluster import HEADERS, TLS_CONTEXT, Cluster, open_cluster
from harness import MIB, Drill
from load import Load, run_load
from monitor import run_monitor
from resources import MAX_COMMIT_GAP_SECONDS

PIPELINE = """
streams:
  orders:
    retention: 35d
    fields: {card_id: string, merchant_id: string, amount_minor: long}
    keys: {buyer: card_id, seller: merchant_id}
views:
  buyer_orders:
    version: 1
    entity: buyer
    features: {spend_1h: {stream: orders, function: sum, value: amount_minor, window: 1h}}
  seller_orders:
    version: 1
    entity: seller
    features: {order_count_1h: {stream: orders, function: count, window: 1h}}
"""
PRODUCER_COUNT = 9
BATCH_EVENT_COUNT = 500
MAX_CONNECTIONS_PER_PRODUCER = 64
PHASE_SECONDS = 20
MIN_GOODPUT_SHARE = 0.8
# In this phase, a new cluster is still electing its preferred leaders.
WARM_UP = "warm-up"


def create_template(generator: random.Random) -> bytes:
    """Returns a batch with placeholders for its id and time. A few merchants get most of the events."""
    return "".join(
        f'{{"event_id":"@ID-{index}","event_time":@TIME,"card_id":"c-{generator.randrange(100_000)}",'
        f'"merchant_id":"m-{int(10_000 ** generator.random())}","amount_minor":{generator.randrange(10_000)}}}\n'
        for index in range(BATCH_EVENT_COUNT)).encode()


def run_producer(url: str, events_per_second: float, connection_count: int, deadline: float) -> int:
    """Offers batches at a fixed rate, as far as its connections allow. Returns the events accepted by deadline."""
    generator = random.Random()
    templates = [create_template(generator) for _ in range(20)]
    batch_indexes = itertools.count()
    accepted_counts: list[int] = []
    start = time.monotonic()

    def send_batches() -> None:
        scheme, address = urlsplit(url)[:2]
        connection = (http.client.HTTPSConnection(address, timeout=20, context=TLS_CONTEXT) if scheme == "https"
                      else http.client.HTTPConnection(address, timeout=20))
        while time.monotonic() < deadline:
            due_time = start + next(batch_indexes) * BATCH_EVENT_COUNT / events_per_second
            if due_time >= deadline:
                break
            time.sleep(max(0, due_time - time.monotonic()))
            body = (generator.choice(templates).replace(b"@ID", os.urandom(8).hex().encode())
                    .replace(b"@TIME", b"%d" % (time.time() * 1000)))
            try:
                connection.request("POST", "/v1/streams/orders/events", body, HEADERS)
                answer = connection.getresponse().read()
            except (OSError, http.client.HTTPException):
                connection.close()
                continue
            if time.monotonic() < deadline:
                accepted_counts.append(answer.count(b'"ACCEPTED"'))
        connection.close()

    threads = [threading.Thread(target=send_batches) for _ in range(connection_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return sum(accepted_counts)


def fetch_log_positions(cluster: Cluster, partition_count: int) -> list[tuple[int, int]]:
    """Returns each partition's highest term and log offset among the replicas that answer."""

    def fetch_position(partition_id: int) -> tuple[int, int]:
        replicas = cluster.fetch_json(1, f"/v1/watermarks?partition={partition_id}")["replicas"]
        return max(((replica["term"], replica["log"]["offset"]) for replica in replicas if "log" in replica), default=(0, 0))

    # The duration of a sample counts as a commit gap, and an overloaded node takes 200 ms for a TLS request.
    with ThreadPoolExecutor(10) as executor:
        return list(executor.map(fetch_position, range(partition_count)))


def run_phase(cluster: Cluster, load: Load, name: str, events_per_second: float, connection_count: int) -> float:
    """Offers load for PHASE_SECONDS, checks every partition's commits and term, and returns the goodput."""
    drill = cluster.drill
    load.begin_phase(name)
    partition_count = len(cluster.fetch_json(1, "/v1/status")["partitions"])
    first_positions = positions = fetch_log_positions(cluster, partition_count)
    commit_times = [time.monotonic()] * partition_count
    longest_gap_seconds = 0.0
    deadline = time.monotonic() + PHASE_SECONDS
    urls = itertools.cycle(map(cluster.get_url, cluster.get_node_ids()))
    with ProcessPoolExecutor(PRODUCER_COUNT) as executor:
        futures = [executor.submit(run_producer, next(urls), events_per_second / PRODUCER_COUNT, connection_count, deadline)
                   for _ in range(PRODUCER_COUNT)]
        while time.monotonic() < deadline - 1:
            time.sleep(1)
            new_positions, now = fetch_log_positions(cluster, partition_count), time.monotonic()
            longest_gap_seconds = max(longest_gap_seconds, now - min(commit_times))
            commit_times = [now if new[1] > old[1] else commit_time
                            for old, new, commit_time in zip(positions, new_positions, commit_times)]
            positions = list(map(max, positions, new_positions))
    rates = sorted(round(future.result() / PHASE_SECONDS) for future in futures)
    election_count = sum(last[0] - first[0]
                         for first, last in zip(first_positions, fetch_log_positions(cluster, partition_count)))
    drill.record_figure(name, {
        "accepted_per_second": sum(rates), "slowest_producer": rates[0], "fastest_producer": rates[-1],
        "longest_commit_gap_s": round(longest_gap_seconds, 1), "election_count": election_count,
        "log_tail_mib": [round(cluster.fetch_metric(node_id, "log_tail_bytes") / MIB) for node_id in cluster.get_node_ids()]})
    if name == WARM_UP:
        return sum(rates)
    drill.check_condition(election_count == 0, f"{name}: no election starts")
    drill.check_condition(
        longest_gap_seconds <= MAX_COMMIT_GAP_SECONDS,
        f"{name}: every partition commits a write at least every {MAX_COMMIT_GAP_SECONDS} s")
    drill.check_condition(rates[0] >= sum(rates) / PRODUCER_COUNT / 2, f"{name}: every producer gets half of an equal share")
    return sum(rates)


def check_overload(cluster: Cluster) -> None:
    """Measures the peak with producers that wait for each answer, and then offers twice and ten times that."""
    cluster.fetch_json(1, "/v1/pipeline", PIPELINE)
    with (run_monitor(cluster, 1) as monitor,
          run_load(cluster, 9 * PHASE_SECONDS, "--load-factor", 0.1, "--replay-rate", 0) as load):
        run_phase(cluster, load, WARM_UP, float("inf"), 1)
        peak = max(run_phase(cluster, load, f"{count} connections a producer", float("inf"), count) for count in (4, 16))
        for factor in (2, 10):
            goodput = run_phase(cluster, load, f"{factor} times the peak", factor * peak, MAX_CONNECTIONS_PER_PRODUCER)
            cluster.drill.check_condition(
                goodput > MIN_GOODPUT_SHARE * peak,
                f"goodput at {factor} times the peak stays above {MIN_GOODPUT_SHARE:.0%} of it")
        # With this many connections, requests wait until they are refused. A producer stays listed for only 10 s, so
        # the reports are read during the phase.
        with ThreadPoolExecutor(1) as executor:
            phase = executor.submit(run_phase, cluster, load, "refusals", 10 * peak, 4 * MAX_CONNECTIONS_PER_PRODUCER)
            time.sleep(PHASE_SECONDS * 0.9)
            monitor.check_problem("refusals", "have been blocked", "FreshpipeProducerBlocked")
            phase.result()
        load.begin_phase("recovery")
        cluster.drill.check_condition(load.collect_result()["refused_write_count"] == 0, "no checked write is refused")
    cluster.check_nodes_running()


def run_write_overload(drill: Drill) -> None:
    """Nine HTTP producers offer twice and ten times what the nodes' CPUs can take. Pin the nodes with --server-cpus."""
    with open_cluster(drill, node_java_options="-Xms2g -Xmx8g") as cluster:
        check_overload(cluster)


def run_paced_overload(drill: Drill) -> None:
    """Nine HTTP producers offer twice and ten times what the memory for recent ids can take."""
    with open_cluster(drill, node_java_options="-Xms128m -Xmx512m") as cluster:
        check_overload(cluster)


DRILLS = {"write-overload": run_write_overload, "paced-overload": run_paced_overload}
