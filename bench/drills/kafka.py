"""A Kafka cluster on loopback: one controller and three brokers, from the jars that the tests use."""

import os
import shutil
import signal
import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from harness import REPOSITORY_ROOT, Drill, wait_until

CONTROLLER_ID = 0
BROKER_IDS = (1, 2, 3)
HOST = "127.0.0.1"
CLUSTER_ID = "ZnJlc2hwaXBlLWRyaWxscw"


class Link:
    """Forwards TCP connections to a local port, and holds their bytes while it is cut."""

    def __init__(self, port: int, target_port: int) -> None:
        self.listener = socket.create_server((HOST, port))
        self.target_port = target_port
        self.cut_process_id: int | None = None
        self.healed = threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while self.listener.fileno() >= 0:
            with suppress(OSError):
                client, (_, client_port) = self.listener.accept()
                server = socket.create_connection((HOST, self.target_port))
                for source, target in ((client, server), (server, client)):
                    threading.Thread(target=self.copy_bytes, args=(source, target, client_port), daemon=True).start()

    def copy_bytes(self, source: socket.socket, target: socket.socket, client_port: int) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                process_id = self.cut_process_id
                if process_id and has_local_port(process_id, client_port):
                    self.healed.wait()
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def has_local_port(process_id: int, port: int) -> bool:
    """Returns whether the process owns the loopback connection from that port."""
    with open(f"/proc/{process_id}/net/tcp") as table:
        sockets = {f"socket:[{row[9]}]" for row in map(str.split, table) if row[1].endswith(f":{port:04X}")}
    with os.scandir(f"/proc/{process_id}/fd") as descriptors:
        for descriptor in descriptors:
            with suppress(OSError):
                if os.readlink(descriptor) in sockets:
                    return True
    return False


class Kafka:
    """Brokers reach the controller through a link, so that one can be deposed while clients still reach it."""

    def __init__(self, drill: Drill) -> None:
        self.directory = drill.directory / "kafka"
        self.directory.mkdir()
        self.base_port = drill.base_port + 100
        self.link = Link(self.base_port + 9, self.base_port + CONTROLLER_ID)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.bootstrap_servers = ",".join(f"{HOST}:{self.base_port + broker_id}" for broker_id in BROKER_IDS)
        self.node_config_file = self.directory / "node-config.yaml"
        self.node_config_file.write_text(
            f'kafka_clusters: {{main: {{properties: {{bootstrap.servers: "{self.bootstrap_servers}"}}}}}}\n')
        class_path_file = self.directory / "class-path"
        java_home = subprocess.run(
            ["bash", "-c", 'source scripts/find-jdk.sh && require_jdk && require_maven && "$@" >&2 && echo "$JAVA_HOME"',
             "-", "mvn", "-q", "-B", "-Dquick", "compile", "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath",
             "-DexcludeTypes=tar.gz", "-DexcludeGroupIds=io.freshpipe", f"-Dmdep.outputFile={class_path_file}"],
            cwd=REPOSITORY_ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
        self.java_command = [
            f"{java_home}/bin/java", "-Xmx768m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC",
            "-Djava.net.preferIPv4Stack=true", "-Dfreshpipe.log.level=INFO",
            f"-Dlogback.configurationFile={REPOSITORY_ROOT}/cli/src/main/resources/logback.xml",
            "-cp", class_path_file.read_text()]

    def start_server(self, server_id: int) -> None:
        role, listener = ("controller", "CONTROLLER") if server_id == CONTROLLER_ID else ("broker", "PLAINTEXT")
        config_file = self.directory / f"{server_id}.properties"
        config_file.write_text("\n".join([
            f"process.roles={role}", f"node.id={server_id}", "controller.listener.names=CONTROLLER",
            f"controller.quorum.voters={CONTROLLER_ID}@{HOST}:{self.base_port + 9}",
            f"listeners={listener}://{HOST}:{self.base_port + server_id}",
            f"log.dirs={self.directory}/data/{server_id}", "min.insync.replicas=2", "auto.create.topics.enable=false"]))
        with (self.directory / f"{server_id}.log").open("a") as log:
            if server_id not in self.processes:
                subprocess.run(
                    [*self.java_command, "kafka.tools.StorageTool", "format", f"--cluster-id={CLUSTER_ID}", "-c", config_file],
                    stdout=log, stderr=log, check=True)
            self.processes[server_id] = subprocess.Popen(
                [*self.java_command, "kafka.Kafka", config_file], stdout=log, stderr=log)

    def wait_until_started(self, server_id: int) -> None:
        log_file = self.directory / f"{server_id}.log"
        wait_until(lambda: "Kafka Server started" in log_file.read_text(), f"Kafka server {server_id} to start")

    def send_signal(self, server_id: int, signal_number: signal.Signals) -> None:
        self.processes[server_id].send_signal(signal_number)

    def cut_from_controller(self, broker_id: int) -> None:
        self.link.healed.clear()
        self.link.cut_process_id = self.processes[broker_id].pid

    def heal_link(self) -> None:
        self.link.cut_process_id = None
        self.link.healed.set()


@contextmanager
def run_kafka(drill: Drill) -> Iterator[Kafka]:
    """Starts Kafka on the ports from the drill's base port plus 100. Afterwards it deletes the data."""
    kafka = Kafka(drill)
    try:
        for server_id in (CONTROLLER_ID, *BROKER_IDS):
            kafka.start_server(server_id)
        for server_id in BROKER_IDS:
            kafka.wait_until_started(server_id)
        yield kafka
    finally:
        for process in kafka.processes.values():
            process.kill()
            process.wait()
        kafka.link.listener.close()
        shutil.rmtree(kafka.directory / "data", ignore_errors=True)
