"""Follows docs/kubernetes.md with the unpacked package in the first argument."""

import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.error
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from control_plane import PROGRAMS, ControlPlane, wait_until
from kubelet import ZONE_LABEL, Kubelet, Pod

PACKAGE = Path(sys.argv.pop(1)).resolve()
sys.path.insert(0, str(PACKAGE / "clients/python"))
from freshpipe import Client, KeyRead, ReadStatus, WriteStatus  # noqa: E402

BASE_PORT = 14901
CARD_COUNT = 24
PIPELINE = """
streams:
  payments: {retention: 35d, fields: {card_id: string}, keys: {card: card_id}}
views:
  cards: {version: 1, entity: card, features: {count: {stream: payments, function: count, window: 1d}}}
"""
VALUES = {
    "basePort": BASE_PORT,
    "minReadySeconds": 1,
    "storage": {"className": "zonal"},
    "javaOptions": "-Xmx384m -XX:TieredStopAtLevel=1",
}
# The pods share one network stack, so each listens only on its own address.
CONFIG = {
    "listen_host": "$(POD_NAME).kestrel.fraud.svc",
    "memory_limit": "64MiB",
    "disk_reserve": "0B",
}


def build_image(root: Path) -> str:
    """Runs the COPY instructions of the Containerfile, and returns its PATH."""
    path = os.environ["PATH"]
    for line in (PACKAGE / "Containerfile").read_text().splitlines():
        match line.split():
            case "COPY", source, target:
                shutil.copytree(PACKAGE / source, f"{root}{target}")
            case "ENV", assignment:
                path = str(root) + assignment.removeprefix("PATH=").replace("$PATH", path)
    return path


@unittest.skipUnless(all(map(shutil.which, PROGRAMS)), f"one of {PROGRAMS} is not installed")
class ChartTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="freshpipe-chart-"))
        self.addCleanup(shutil.rmtree, self.directory)
        self.api = ControlPlane(self.directory)
        self.addCleanup(self.api.stop_processes)
        self.api.start_processes()
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        self.api.call_api(
            "POST", "/api/v1/namespaces", {"metadata": {"name": "fraud", "labels": labels}}
        )
        storage_class = {
            "metadata": {"name": "zonal"},
            "provisioner": "test",
            "volumeBindingMode": "WaitForFirstConsumer",
        }
        self.api.call_api("POST", "/apis/storage.k8s.io/v1/storageclasses", storage_class)
        self.kubelet = Kubelet(
            self.api, "fraud", self.directory, build_image(self.directory / "image")
        )
        for index in range(6):
            self.kubelet.add_node(f"machine-{index}", "abc"[index % 3])
        self.kubelet.start()
        self.addCleanup(self.kubelet.stop_pods)
        store = self.directory / "objects"
        store.mkdir()
        config = {**CONFIG, "object_store": {"url": store.as_uri()}}
        (self.directory / "values.json").write_text(json.dumps({**VALUES, "config": config}))
        (self.directory / "pipeline.yaml").write_text(PIPELINE)
        self.round_count = 0

    def test_life_cycle(self) -> None:
        steps = (
            self.install_release,
            self.refuse_format,
            self.upgrade_pods,
            self.replace_volume,
            self.restart_with_new_addresses,
            self.scale_up,
            self.scale_down,
            self.restore_backup,
        )
        for step in steps:
            started_at = time.monotonic()
            try:
                step()
                self.write_round()
                self.assert_counts()
            except BaseException:
                self.print_logs()
                raise
            print(f"{step.__name__}: {time.monotonic() - started_at:.0f} s", flush=True)

    def install_release(self) -> None:
        self.run_init("--kubernetes=kestrel", "--namespace=fraud", "--nodes=3", "--partitions=8")
        account_path = f"{self.kubelet.namespace_path}/serviceaccounts/default"
        self.wait_for(
            partial(self.api.call_api, "GET", account_path), "the namespace has its account"
        )
        self.assertIn(
            "has no volumes", self.run_helm("install", "--values=values.json", exit_code=1)
        )
        # Only zone a has capacity until the first Job has waited for the others.
        self.set_other_zones_unschedulable(True)
        with ThreadPoolExecutor(1) as executor:
            installation = executor.submit(
                self.run_helm,
                "install",
                "--values=values.json",
                "--set=phase=format,nodeCount=3",
                "--wait",
                "--wait-for-jobs",
            )
            self.wait_for(
                lambda: installation.done() or "is bound" in self.read_logs("kestrel-format"),
                "a Job waits",
            )
            self.set_other_zones_unschedulable(False)
            installation.result()
        self.run_helm("upgrade", "--reuse-values", "--set=phase=run", "--wait")
        self.assertEqual(self.count_ready_pods(), 3)
        self.run_client("apply", "pipeline.yaml", "--wait")
        zones = {pod: self.get_zone(self.get_pod(pod)) for pod in (1, 2, 3)}
        self.assertEqual(sorted(zones.values()), ["a", "b", "c"])
        self.wait_for(
            lambda: {node["id"]: node["zone"] for node in self.list_nodes()} == zones,
            "nodes have zones",
        )

    def set_other_zones_unschedulable(self, is_unschedulable: bool) -> None:
        for index in 1, 2, 4, 5:
            patch = {"spec": {"unschedulable": is_unschedulable}}
            self.api.call_api("PATCH", f"/api/v1/nodes/machine-{index}", patch)

    def refuse_format(self) -> None:
        pod_ids = self.list_pod_ids()
        self.assertIn("kestrel is running", self.upgrade_release("phase=format", exit_code=1))
        self.assertIn("cannot change", self.upgrade_release("basePort=7001", exit_code=1))
        self.run_program("helm", "rollback", "kestrel", "1", "--namespace=fraud", exit_code=1)
        self.assertIn("drain 1", self.read_logs("kestrel-check-drained"))
        self.run_program("helm", "rollback", "kestrel", "2", "--namespace=fraud")
        self.assertEqual(self.list_pod_ids(), pod_ids)

    def upgrade_pods(self) -> None:
        pod_ids = self.list_pod_ids()
        with self.write_continuously():
            self.upgrade_release("image.tag=next")
            self.wait_for_pods(3)
        self.assertFalse(self.list_pod_ids() & pod_ids)

    def replace_volume(self) -> None:
        self.run_kubectl("delete", "persistentvolumeclaim", "data-kestrel-1", "--wait=false")
        self.run_kubectl("delete", "pod", "kestrel-1", "--force")
        self.wait_for(lambda: self.count_ready_pods() == 2, "the pod is gone")
        with self.assertRaises(urllib.error.HTTPError) as refusal:
            self.wait_for(
                lambda: self.get_budget()["disruptionsAllowed"] == 0, "the budget is used"
            )
            eviction = {
                "apiVersion": "policy/v1",
                "kind": "Eviction",
                "metadata": {"name": "kestrel-2"},
            }
            self.api.call_api(
                "POST", f"{self.kubelet.namespace_path}/pods/kestrel-2/eviction", eviction
            )
        self.assertEqual(refusal.exception.code, 429)
        self.wait_for_pods(3)
        self.assertEqual(len(list((self.directory / "volumes").iterdir())), 4)

    def restart_with_new_addresses(self) -> None:
        addresses = {self.get_pod(pod).address for pod in (1, 2, 3)}
        self.run_kubectl("delete", "pod", "kestrel-1", "kestrel-2", "kestrel-3", "--force")
        self.wait_for(lambda: self.count_ready_pods() == 0, "the pods are gone")
        self.wait_for_pods(3)
        self.assertFalse({self.get_pod(pod).address for pod in (1, 2, 3)} & addresses)

    def scale_up(self) -> None:
        pod_ids = self.list_pod_ids()
        self.assertIn("init add-node", self.upgrade_release("nodeCount=4", exit_code=1))
        self.run_init("add-node")
        self.upgrade_release("nodeCount=4")
        self.wait_for_pods(4)
        self.wait_for(lambda: len(self.list_nodes()) == 4, "node 4 has joined")
        self.assertLess(pod_ids, self.list_pod_ids())

    def scale_down(self) -> None:
        self.upgrade_release("nodeCount=3", exit_code=1)
        self.assertIn("drain 4", self.read_logs("kestrel-check-drained"))
        self.assertEqual(self.count_ready_pods(), 4)
        self.run_client("drain", "4", "--wait")
        self.upgrade_release("nodeCount=3")
        self.wait_for_pods(3)
        self.run_kubectl("delete", "persistentvolumeclaim", "data-kestrel-4")
        self.run_init("revoke-node", "4")
        for ordinal in 1, 2, 3:
            self.wait_for(
                partial(self.verify_certificate, ordinal),
                "the node has the new authority's certificate",
            )

    def restore_backup(self) -> None:
        backup_id = json.loads(self.run_client("backup", "create", "--json"))["backup_id"]
        self.run_program("helm", "uninstall", "kestrel", "--namespace=fraud")
        self.run_kubectl("delete", "pods", "--all", "--force")
        self.assertIn("node 5  pod kestrel-4", self.run_init("add-node"))
        values = (
            f"--set=phase=restore,nodeCount=4,restore.backup={backup_id},restore.role=replacement"
        )
        arguments = "install", "--values=values.json", values, "--wait", "--wait-for-jobs"
        self.assertIn("the volume data-kestrel-1 exists", self.run_helm(*arguments, exit_code=1))
        self.run_kubectl("delete", "persistentvolumeclaims", "--all")
        self.run_helm(*arguments)
        self.assertIn("data-kestrel-4", self.upgrade_release("phase=run,nodeCount=3", exit_code=1))
        self.upgrade_release("phase=run")
        self.wait_for_pods(4)
        self.wait_for(
            lambda: [node["id"] for node in self.list_nodes()] == [1, 2, 3, 5], "all nodes are up"
        )

    def verify_certificate(self, ordinal: int) -> bool:
        """Raises ssl.SSLError unless the current ca.pem accepts the pod as the HTTP Service."""
        tls = ssl.create_default_context(cafile=self.directory / "kestrel/ca.pem")
        with socket.create_connection((self.get_pod(ordinal).address, BASE_PORT)) as connection:
            tls.wrap_socket(connection, server_hostname="kestrel-http.fraud.svc").close()
        return True

    def write_round(self) -> None:
        """Writes one event for each card."""
        now_ms = int(time.time() * 1000)
        events = [
            {"event_id": uuid.uuid4().hex, "event_time": now_ms, "card_id": card}
            for card in range(CARD_COUNT)
        ]
        with self.connect_client() as client:
            for result in client.write_events("payments", events):
                self.assertIn(result.status, (WriteStatus.ACCEPTED, WriteStatus.DUPLICATE), result)
        self.round_count += 1

    @contextmanager
    def write_continuously(self) -> Iterator[None]:
        is_done = threading.Event()

        def write_rounds() -> None:
            while not is_done.wait(0.5):
                self.write_round()

        with ThreadPoolExecutor() as executor:
            writer = executor.submit(write_rounds)
            try:
                yield
            finally:
                is_done.set()
            writer.result()

    def assert_counts(self) -> None:
        with self.connect_client() as client:
            reads = [KeyRead("cards", card) for card in range(CARD_COUNT)]
            context = client.read_context(reads, consistency="latest", timeout_ms=30_000)
        self.assertIs(context.status, ReadStatus.FRESH, context)
        self.assertEqual(
            {result.features["count"] for result in context.results}, {self.round_count}
        )

    def connect_client(self) -> Client:
        # Python does not use the hosts file, so it connects by address.
        tls = ssl.create_default_context(cafile=self.directory / "kestrel/ca.pem")
        tls.check_hostname = False
        urls = [f"https://{pod.address}:{BASE_PORT}" for pod in self.list_node_pods()]
        return Client(
            urls,
            ssl_context=tls,
            auth_token=(self.directory / "kestrel/admin.token").read_text().strip(),
        )

    def list_node_pods(self) -> list[Pod]:
        return [pod for pod in self.kubelet.pods.values() if "subdomain" in pod.resource["spec"]]

    def list_pod_ids(self) -> set[str]:
        return {pod.resource["metadata"]["uid"] for pod in self.list_node_pods()}

    def get_pod(self, ordinal: int) -> Pod:
        [pod] = (
            pod
            for pod in self.list_node_pods()
            if pod.resource["metadata"]["name"] == f"kestrel-{ordinal}"
        )
        return pod

    def get_zone(self, pod: Pod) -> str:
        node = self.api.call_api("GET", f"/api/v1/nodes/{pod.resource['spec']['nodeName']}")
        return str(node["metadata"]["labels"][ZONE_LABEL])

    def get_budget(self) -> Any:
        return self.api.call_api(
            "GET", "/apis/policy/v1/namespaces/fraud/poddisruptionbudgets/kestrel"
        )["status"]

    def get_stateful_set(self) -> Any:
        return self.api.call_api("GET", "/apis/apps/v1/namespaces/fraud/statefulsets/kestrel")

    def count_ready_pods(self) -> int:
        return int(self.get_stateful_set()["status"].get("readyReplicas", 0))

    def list_nodes(self) -> list[Any]:
        return [
            node
            for node in json.loads(self.run_client("status", "--json"))["nodes"]
            if node["state"] == "UP"
        ]

    def wait_for(self, condition: Callable[[], bool], description: str) -> None:
        wait_until(lambda: self.kubelet.failure or condition(), description)
        self.assertIsNone(self.kubelet.failure)

    def wait_for_pods(self, pod_count: int) -> None:
        def is_rolled_out() -> bool:
            stateful_set = self.get_stateful_set()
            status = stateful_set["status"]
            counts = {
                status.get(name) for name in ("replicas", "updatedReplicas", "availableReplicas")
            }
            return status.get("observedGeneration") == stateful_set["metadata"][
                "generation"
            ] and counts == {pod_count}

        self.wait_for(is_rolled_out, f"{pod_count} pods are updated and available")

    def read_logs(self, pod_prefix: str) -> str:
        return "".join(file.read_text() for file in self.directory.glob(f"{pod_prefix}*.log"))

    def print_logs(self) -> None:
        for file in sorted(self.directory.glob("*.log")):
            line_count = 20 if file.name.startswith("kestrel") else 3
            print(f"--- {file.name}", *file.read_text().splitlines()[-line_count:], sep="\n")

    def run_init(self, *arguments: str) -> str:
        output = self.run_program("freshpipe", "init", *arguments, "--output-dir=kestrel")
        self.run_kubectl("apply", "--filename=kestrel/secret.yaml")
        return output

    def run_client(self, *arguments: str) -> str:
        url = f"https://kestrel-1.kestrel.fraud.svc:{BASE_PORT}"
        credentials = "--ca-file=kestrel/ca.pem", "--token-file=kestrel/admin.token"
        return self.run_program("freshpipe", *arguments, f"--url={url}", *credentials)

    def upgrade_release(self, values: str, exit_code: int = 0) -> str:
        return self.run_helm("upgrade", "--reuse-values", f"--set={values}", exit_code=exit_code)

    def run_helm(self, command: str, *arguments: str, exit_code: int = 0) -> str:
        chart = str(PACKAGE / "chart")
        return self.run_program(
            "helm", command, "kestrel", chart, "--namespace=fraud", *arguments, exit_code=exit_code
        )

    def run_kubectl(self, *arguments: str) -> str:
        return self.run_program("kubectl", "--namespace=fraud", *arguments)

    def run_program(self, *command: str, exit_code: int = 0) -> str:
        """Returns the standard output of a success, or the standard error of an expected failure."""
        environment = self.kubelet.environment | {
            "KUBECONFIG": str(self.api.kubeconfig),
            "HOME": str(self.directory),
        }
        result = subprocess.run(
            command,
            cwd=self.directory,
            env=environment,
            capture_output=True,
            text=True,
            timeout=360,
            check=False,
        )
        self.assertEqual(result.returncode, exit_code, f"{command}: {result.stdout}{result.stderr}")
        return result.stderr if exit_code else result.stdout


if __name__ == "__main__":
    unittest.main()
