"""The clusters that drills run on: local processes, or nodes that an operator controls."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from urllib.parse import urlsplit

from harness import Drill, Json, wait_until

CA_FILE = os.environ.get("FRESHPIPE_CA_FILE")
TOKEN = os.environ.get("FRESHPIPE_TOKEN")
TLS_CONTEXT = ssl.create_default_context(cafile=CA_FILE)
HEADERS = {"Authorization": f"Bearer {TOKEN}"} if TOKEN else {}


def send_request(url: str, body: object = None) -> tuple[int, str]:
    """Sends a GET, or a POST if there is a body, and returns the status code and the text."""
    data = None if body is None else (body if isinstance(body, str) else json.dumps(body)).encode()
    try:
        with urllib.request.urlopen(urllib.request.Request(url, data, HEADERS), timeout=20, context=TLS_CONTEXT) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


class Cluster(ABC):
    """A cluster whose node ids start at 1, driven through HTTP."""

    def __init__(self, drill: Drill) -> None:
        self.drill = drill

    @abstractmethod
    def get_nodes(self) -> list[Json]:
        """Returns each node's id, http_url and kafka_address, in the order of the ids."""

    @abstractmethod
    def is_running(self, node_id: int) -> bool: ...

    @abstractmethod
    def send_signal(self, node_id: int, signal_number: signal.Signals) -> None: ...

    @abstractmethod
    def spawn_node(self, node_id: int) -> None:
        """Starts a node's process, without waiting until it is ready."""

    @abstractmethod
    def delete_data(self, node_id: int) -> None: ...

    @abstractmethod
    def back_up_data(self, node_id: int) -> None: ...

    @abstractmethod
    def restore_data(self, node_id: int) -> None:
        """Replaces a stopped node's data directory by a copy of its backup."""

    @abstractmethod
    def mark_restored(self, node_id: int, restore_time: str) -> None: ...

    def get_node_ids(self) -> list[int]:
        return [node["id"] for node in self.get_nodes()]

    def get_node(self, node_id: int) -> Json:
        return self.get_nodes()[node_id - 1]

    def get_url(self, node_id: int) -> str:
        return str(self.get_node(node_id)["http_url"])

    def open_connection(self, node_id: int) -> socket.socket:
        """Connects to a node's HTTP port."""
        url = urlsplit(self.get_url(node_id))
        connection = socket.create_connection((url.hostname, url.port or 0), timeout=20)
        return TLS_CONTEXT.wrap_socket(connection, server_hostname=url.hostname) if url.scheme == "https" else connection

    def stop_nodes(self, *node_ids: int, signal_number: signal.Signals = signal.SIGKILL) -> None:
        for node_id in filter(self.is_running, node_ids):
            self.send_signal(node_id, signal_number)
        wait_until(lambda: not any(map(self.is_running, node_ids)), f"nodes {node_ids} to exit")

    def start_nodes(self, *node_ids: int) -> float:
        """Returns the seconds from the first command until the nodes are ready."""
        start = time.monotonic()
        for node_id in node_ids:
            self.spawn_node(node_id)
        self.wait_until_ready(*node_ids)
        return time.monotonic() - start

    def wait_until_ready(self, *node_ids: int) -> float:
        return wait_until(
            lambda: all(self.send_request(node_id, "/readyz")[0] == 200 for node_id in node_ids),
            f"nodes {node_ids} to be ready", 240)

    def send_request(self, node_id: int, path: str, body: object = None) -> tuple[int, str]:
        return send_request(self.get_url(node_id) + path, body)

    def fetch_json(self, node_id: int, path: str, body: object = None) -> Json:
        status_code, text = self.send_request(node_id, path, body)
        if status_code != 200:
            raise OSError(f"{path} on node {node_id} returned {status_code}: {text}")
        return dict(json.loads(text))

    def fetch_metric(self, node_id: int, name: str) -> float:
        match = re.search(rf"^freshpipe_{re.escape(name)} (\S+)$", self.send_request(node_id, "/metrics")[1], re.M)
        if match is None:
            raise OSError(f"node {node_id} has no metric {name}")
        return float(match.group(1))

    def check_nodes_running(self) -> None:
        stopped_ids = [node_id for node_id in self.get_node_ids() if not self.is_running(node_id)]
        self.drill.check_condition(not stopped_ids, f"every node runs, but {stopped_ids} have exited")


class LocalCluster(Cluster):
    """Node processes of `freshpipe cluster` on this machine."""

    def __init__(self, drill: Drill, node_java_options: str) -> None:
        super().__init__(drill)
        self.directory = drill.directory / "cluster"
        self.backup_directory = drill.directory / "backup"
        self.launcher = drill.get_launcher()
        self.environment = {**os.environ, "FRESHPIPE_NODE_JAVA_OPTIONS": node_java_options}

    def run_command(self, *arguments: object) -> str:
        command = [self.launcher, *map(str, arguments)]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def run_cluster_command(self, *arguments: object) -> None:
        self.run_command("cluster", *arguments, "--data-dir", self.directory)

    def get_nodes(self) -> list[Json]:
        return list(json.loads((self.directory / "cluster.json").read_text())["nodes"])

    def get_data_directory(self, node_id: int) -> Path:
        return Path(self.get_node(node_id)["data_dir"])

    def read_log(self, node_id: int) -> str:
        return Path(self.get_node(node_id)["log_file"]).read_text(errors="replace")

    def is_running(self, node_id: int) -> bool:
        node = self.get_node(node_id)
        try:
            return bool(node["config_file"] in Path(f"/proc/{node['pid']}/cmdline").read_text())
        except OSError:
            return False

    def send_signal(self, node_id: int, signal_number: signal.Signals) -> None:
        os.kill(self.get_node(node_id)["pid"], signal_number)

    def spawn_node(self, node_id: int) -> None:
        self.run_cluster_command("start-node", "--node", node_id)

    def delete_data(self, node_id: int) -> None:
        shutil.rmtree(self.get_data_directory(node_id))

    def back_up_data(self, node_id: int) -> None:
        shutil.copytree(self.get_data_directory(node_id), self.backup_directory / str(node_id))

    def restore_data(self, node_id: int) -> None:
        self.delete_data(node_id)
        shutil.copytree(self.backup_directory / str(node_id), self.get_data_directory(node_id))

    def mark_restored(self, node_id: int, restore_time: str) -> None:
        self.run_command("restore", "--config", self.get_node(node_id)["config_file"], "--time", restore_time)


class RemoteCluster(Cluster):
    """A running cluster. The drill prints each action for the operator, and continues when it observes the effect."""

    def __init__(self, drill: Drill, url: str) -> None:
        super().__init__(drill)
        status_code, text = send_request(url + "/v1/status")
        if status_code != 200:
            raise OSError(f"{url}/v1/status returned {status_code}: {text}")
        self.nodes: list[Json] = json.loads(text)["nodes"]

    def get_nodes(self) -> list[Json]:
        return self.nodes

    def is_running(self, node_id: int) -> bool:
        try:
            self.open_connection(node_id).close()
        except OSError:
            return False
        return True

    def send_signal(self, node_id: int, signal_number: signal.Signals) -> None:
        print_action(node_id, f"send {signal_number.name}")

    def spawn_node(self, node_id: int) -> None:
        print_action(node_id, "start the process")

    def delete_data(self, node_id: int) -> None:
        print_action(node_id, "delete data_dir")

    def back_up_data(self, node_id: int) -> None:
        print_action(node_id, "back up data_dir")

    def restore_data(self, node_id: int) -> None:
        print_action(node_id, "replace data_dir by a copy of its backup")

    def mark_restored(self, node_id: int, restore_time: str) -> None:
        print_action(node_id, f"run freshpipe restore --time {restore_time}")


def print_action(node_id: int, action: str) -> None:
    print(f"ACTION on node {node_id}: {action}", flush=True)


@contextmanager
def run_cluster(drill: Drill, *options: object, node_java_options: str = "") -> Iterator[LocalCluster]:
    """Starts a cluster with options of `cluster up`. Afterwards it deletes the data and keeps the logs."""
    if drill.url:
        raise ValueError("this drill needs a local cluster, so it does not take --url")
    cluster = LocalCluster(drill, node_java_options)
    cpu_options = ["--cpus", drill.server_cpus] if drill.server_cpus else []
    try:
        cluster.run_cluster_command(
            "up", "--base-port", drill.base_port, "--enable-fault-injection", *cpu_options, *options)
        yield cluster
    finally:
        if (cluster.directory / "cluster.json").exists():
            cluster.stop_nodes(*cluster.get_node_ids())
            for node_id in cluster.get_node_ids():
                shutil.rmtree(cluster.get_data_directory(node_id), ignore_errors=True)
            shutil.rmtree(cluster.backup_directory, ignore_errors=True)


def open_cluster(drill: Drill, *options: object, node_java_options: str = "") -> AbstractContextManager[Cluster]:
    """Returns the cluster at drill.url, which must have the same options; without a URL, acts as run_cluster."""
    if drill.url is None:
        return run_cluster(drill, *options, node_java_options=node_java_options)
    return nullcontext(RemoteCluster(drill, drill.url))
