"""A drill that takes a cold backup, and restores it twice while clients stay open."""

import json
import signal
import time

from cluster import Cluster, open_cluster
from harness import Drill, Json, get_time_ms
from load import run_load

KEYS = [f"probe-{index}" for index in range(500)]


class HttpSession:
    """Writes and reads all of KEYS with one session token."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.event_time = get_time_ms()
        self.token = ""

    def write_events(self, event_id: str) -> set[str]:
        """Returns the statuses of one event for each key."""
        events = [{"event_id": event_id, "event_time": self.event_time, "card_id": key} for key in KEYS]
        answer = self.cluster.fetch_json(1, "/v1/streams/payments/events", events)
        self.token = answer["session_token"]
        return {result["status"] for result in answer["results"]}

    def read_results(self) -> list[Json]:
        request = {"reads": [{"view": "card_activity", "key": key} for key in KEYS], "session_token": self.token,
                   "timeout_ms": 10_000}
        answer = json.loads(self.cluster.send_request(2, "/v1/context", request)[1])
        self.token = answer["session_token"]
        return list(answer["results"])

    def check_read(self, expected: int | str, expectation: str) -> None:
        """Checks that each key has the expected event count, or is refused with the expected cause."""
        outcomes = {result.get("cause") or result["features"]["payment_count_1h"] for result in self.read_results()}
        self.cluster.drill.check_condition(outcomes == {expected}, f"{expectation}: expected {expected}, got {outcomes}")


def restore_nodes(cluster: Cluster, name: str) -> None:
    """Restores the stopped nodes from their backups, and starts them."""
    restore_time = time.strftime("%FT%RZ", time.gmtime())
    for node_id in cluster.get_node_ids():
        cluster.restore_data(node_id)
        cluster.mark_restored(node_id, restore_time)
    cluster.drill.record_figure(f"{name}_ready_s", cluster.start_nodes(*cluster.get_node_ids()))
    cluster.drill.record_figure(f"{name}_time", cluster.fetch_json(1, "/v1/status")["restored_at"])


def run_backup(drill: Drill) -> None:
    """Restores a cold backup under load with no event lost, and then again, which discards the events since."""
    with open_cluster(drill) as cluster:
        # The checker allows no lost event, so its clients stay open through a restore that follows the backup at once.
        with run_load(cluster, 90) as load:
            session = HttpSession(cluster)
            session.write_events("kept")
            load.begin_phase("backup and restore")
            cluster.stop_nodes(*cluster.get_node_ids(), signal_number=signal.SIGTERM)
            for node_id in cluster.get_node_ids():
                cluster.back_up_data(node_id)
            restore_nodes(cluster, "first_restore")
            load.begin_phase("restored")
            session.check_read("CLUSTER_RESTORED", "the HTTP session is told of the first restore")
            session.write_events("discarded")
            session.check_read(2, "the HTTP session continues")
            refused_count = load.collect_result().get("not_fresh_cluster_restored_count", 0)
            drill.record_figure("cluster_restored_decision_count", refused_count)
            drill.check_condition(refused_count > 0, "the Java clients are told of the restore")

        cluster.stop_nodes(*cluster.get_node_ids(), signal_number=signal.SIGTERM)
        restore_nodes(cluster, "second_restore")
        session.check_read("CLUSTER_RESTORED", "the HTTP session is told of the second restore")
        session.check_read(1, "the HTTP session continues on the backup's events")
        drill.check_condition(session.write_events("kept") == {"DUPLICATE"}, "resent events of the backup are duplicates")
        session.write_events("discarded")
        session.check_read(2, "resent events count once")


DRILLS = {"backup": run_backup}
