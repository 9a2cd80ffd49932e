"""Stands in for the kubelets, the volume provisioner and DNS, without a container engine.

Each container's command runs as a process. A volume is a directory, which replaces its mount path
in the arguments. Each pod gets a new loopback address, which the JVMs find in a hosts file.
"""

import base64
import http.client
import itertools
import os
import random
import re
import shutil
import ssl
import subprocess
import threading
import time
import traceback
import urllib.error
from pathlib import Path
from typing import Any

from control_plane import ControlPlane

ZONE_LABEL = "topology.kubernetes.io/zone"
POLL_INTERVAL_S = 0.2


class Pod:
    """The processes of one pod, whose containers run one after the other."""

    def __init__(self, kubelet: "Kubelet", resource: dict[str, Any], address: str) -> None:
        self.resource = resource
        self.address = address
        self.process: subprocess.Popen[bytes] | None = None
        self._kubelet = kubelet
        self._name: str = resource["metadata"]["name"]
        self._path = f"{kubelet.namespace_path}/pods/{self._name}"
        self._directory = kubelet.directory / "pods" / resource["metadata"]["uid"]
        self._pending_containers = (
            resource["spec"].get("initContainers", []) + resource["spec"]["containers"]
        )
        self._container: dict[str, Any] = {}
        self._reported_state: tuple[str, bool] | None = None
        self._kill_deadline: float | None = None
        self._volumes = {
            volume["name"]: self._create_volume(volume) for volume in resource["spec"]["volumes"]
        }

    def synchronize_state(self, resource: dict[str, Any]) -> None:
        exit_code = None if self.process is None else self.process.poll()
        if "deletionTimestamp" in resource["metadata"]:
            self._stop_pod(exit_code)
        elif self._pending_containers and (self.process is None or exit_code == 0):
            self._start_container(self._pending_containers.pop(0))
        elif exit_code is None:
            self._report_state(
                "Pending" if self._pending_containers else "Running", self._probe_readiness()
            )
        elif resource["spec"]["restartPolicy"] == "Never":
            self._report_state("Succeeded" if exit_code == 0 else "Failed", False)
        else:
            raise AssertionError(f"a container of {self._name} exited with {exit_code}")

    def kill_process(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def _stop_pod(self, exit_code: int | None) -> None:
        if self.process is None or exit_code is not None:
            self._report_state("Succeeded", False)
            options = {
                "gracePeriodSeconds": 0,
                "preconditions": {"uid": self.resource["metadata"]["uid"]},
            }
            self._kubelet.api.call_api("DELETE", self._path, options)
        elif self._kill_deadline is None:
            self._kill_deadline = (
                time.monotonic() + self.resource["spec"]["terminationGracePeriodSeconds"]
            )
            self.process.terminate()
        elif time.monotonic() > self._kill_deadline:
            raise AssertionError(f"{self._name} did not stop within its grace period")

    def _create_volume(self, volume: dict[str, Any]) -> Path:
        api, namespace_path = self._kubelet.api, self._kubelet.namespace_path
        directory = self._directory / volume["name"]
        if "secret" in volume:
            return self._kubelet.mount_secret(volume["secret"]["secretName"])
        if "persistentVolumeClaim" in volume:
            name = volume["persistentVolumeClaim"]["claimName"]
            claim = api.call_api("GET", f"{namespace_path}/persistentvolumeclaims/{name}")
            directory = self._kubelet.directory / "volumes" / claim["spec"]["volumeName"]
            (directory / "lost+found").mkdir(parents=True, exist_ok=True)
        directory.mkdir(parents=True, exist_ok=True)
        for source in volume.get("projected", {}).get("sources", []):
            if "configMap" in source:
                config_map = api.call_api(
                    "GET", f"{namespace_path}/configmaps/{source['configMap']['name']}"
                )
                for name, text in config_map["data"].items():
                    (directory / name).write_text(text)
            else:
                account = self.resource["spec"]["serviceAccountName"]
                owner = {"kind": "Pod", "apiVersion": "v1", "name": self._name}
                request = {"spec": {"boundObjectRef": owner}}
                reply = api.call_api(
                    "POST", f"{namespace_path}/serviceaccounts/{account}/token", request
                )
                (directory / source["serviceAccountToken"]["path"]).write_text(
                    reply["status"]["token"]
                )
        return directory

    def _start_container(self, container: dict[str, Any]) -> None:
        variables: dict[str, str] = {}

        def expand_variables(text: str) -> str:
            return re.sub(r"\$\((\w+)\)", lambda match: variables.get(match[1], match[0]), text)

        for entry in container.get("env", []):
            source = entry.get("valueFrom", {})
            if "fieldRef" in source:
                section, field = source["fieldRef"]["fieldPath"].split(".")
                variables[entry["name"]] = self.resource[section][field]
            elif "resourceFieldRef" in source:
                section, field = source["resourceFieldRef"]["resource"].split(".")
                variables[entry["name"]] = container["resources"][section][field]
            else:
                variables[entry["name"]] = expand_variables(entry.get("value", ""))
        mounts = {
            mount["mountPath"]: self._volumes[mount["name"]] for mount in container["volumeMounts"]
        }

        def replace_mount_path(match: re.Match[str]) -> str:
            [mount_path] = (path for path in mounts if Path(match[0]).is_relative_to(path))
            return str(mounts[mount_path] / Path(match[0]).relative_to(mount_path))

        arguments = [
            re.sub(r"(?<==)/.*", replace_mount_path, expand_variables(text))
            for text in container["args"]
        ]
        self._container = container
        with self._kubelet.get_log_file(self._name).open("ab") as log:
            self.process = subprocess.Popen(
                container["command"] + arguments,
                env=self._kubelet.environment | variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
            )

    def _probe_readiness(self) -> bool:
        if "readinessProbe" not in self._container:
            return False
        ports = {port["name"]: port["containerPort"] for port in self._container["ports"]}
        # As in a kubelet, a probe verifies no certificate.
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        for name in "readinessProbe", "startupProbe", "livenessProbe":
            probe = self._container[name]["httpGet"]
            assert probe["scheme"] == "HTTPS"
            connection = http.client.HTTPSConnection(
                self.address, ports[probe["port"]], timeout=5, context=tls
            )
            try:
                connection.request("GET", probe["path"])
                if connection.getresponse().status != http.HTTPStatus.OK:
                    return False
            except OSError:
                return False
            finally:
                connection.close()
        return True

    def _report_state(self, phase: str, is_ready: bool) -> None:
        if self._reported_state != (phase, is_ready):
            now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            condition = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}
            patch = {
                "metadata": {"uid": self.resource["metadata"]["uid"]},
                "status": {"phase": phase, "conditions": [condition]},
            }
            self._kubelet.api.call_api("PATCH", f"{self._path}/status", patch)
            self._reported_state = phase, is_ready


class Kubelet(threading.Thread):
    """Runs every scheduled pod of one namespace. Its first failure ends it, and is kept in `failure`."""

    def __init__(self, api: ControlPlane, namespace: str, directory: Path, image_path: str) -> None:
        super().__init__(daemon=True)
        self.api = api
        self.namespace_path = f"/api/v1/namespaces/{namespace}"
        self.directory = directory
        self.failure: str | None = None
        self.pods: dict[str, Pod] = {}
        self._namespace = namespace
        self._hosts_file = directory / "hosts"
        self._secret_versions: dict[str, str] = {}
        self._is_stopping = threading.Event()
        subnet = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        self._addresses = (f"{subnet}.{host}" for host in itertools.count(1))
        self.environment = {
            **{
                name: value
                for name, value in os.environ.items()
                if not name.startswith("FRESHPIPE_")
            },
            "PATH": image_path,
            "KUBERNETES_SERVICE_HOST": "127.0.0.1",
            "KUBERNETES_SERVICE_PORT": str(api.port),
            "JAVA_TOOL_OPTIONS": f'"-Djdk.net.hosts.file={self._hosts_file}"',
        }

    def add_node(self, name: str, zone: str) -> None:
        capacity = {"cpu": "64", "memory": "256Gi", "pods": "100"}
        node = {
            "metadata": {
                "name": name,
                "labels": {"kubernetes.io/hostname": name, ZONE_LABEL: zone},
            },
            "status": {"capacity": capacity, "allocatable": capacity},
        }
        self.api.call_api("POST", "/api/v1/nodes", node)

    def get_log_file(self, pod_name: str) -> Path:
        return self.directory / f"{pod_name}.log"

    def mount_secret(self, name: str) -> Path:
        """Updates the files at once through a symbolic link, as a kubelet does."""
        secret = self.api.call_api("GET", f"{self.namespace_path}/secrets/{name}")
        directory, version = (
            self.directory / "secrets" / name,
            secret["metadata"]["resourceVersion"],
        )
        previous_version = self._secret_versions.get(name)
        if version != previous_version:
            (directory / version).mkdir(parents=True)
            for key, text in secret["data"].items():
                (directory / version / key).write_bytes(base64.b64decode(text))
                (directory / version / key).chmod(0o440)
                if not (directory / key).is_symlink():
                    (directory / key).symlink_to(f"..data/{key}")
            (directory / "..new").symlink_to(version)
            (directory / "..new").replace(directory / "..data")
            if previous_version is not None:
                shutil.rmtree(directory / previous_version)
            self._secret_versions[name] = version
        return directory

    def stop_pods(self) -> None:
        self._is_stopping.set()
        self.join()
        for pod in self.pods.values():
            pod.kill_process()

    def run(self) -> None:
        while not self._is_stopping.wait(POLL_INTERVAL_S):
            try:
                self._provision_volumes()
                for name in self._secret_versions:
                    self.mount_secret(name)
                self._synchronize_pods()
            except Exception as error:
                # An object can disappear or change between a listing and a request.
                if not (isinstance(error, urllib.error.HTTPError) and error.code in (404, 409)):
                    self.failure = traceback.format_exc()
                    print(self.failure, flush=True)
                    return

    def _provision_volumes(self) -> None:
        """Creates a volume in the zone that the scheduler has selected."""
        for claim in self.api.call_api("GET", f"{self.namespace_path}/persistentvolumeclaims")[
            "items"
        ]:
            metadata = claim["metadata"]
            node_name = metadata.get("annotations", {}).get("volume.kubernetes.io/selected-node")
            if node_name is None or "volumeName" in claim["spec"]:
                continue
            zone = self.api.call_api("GET", f"/api/v1/nodes/{node_name}")["metadata"]["labels"][
                ZONE_LABEL
            ]
            term = {"matchExpressions": [{"key": ZONE_LABEL, "operator": "In", "values": [zone]}]}
            specification = {
                "capacity": claim["spec"]["resources"]["requests"],
                "accessModes": claim["spec"]["accessModes"],
                "storageClassName": claim["spec"]["storageClassName"],
                "claimRef": {name: metadata[name] for name in ("namespace", "name", "uid")},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [term]}},
                "csi": {"driver": "test", "volumeHandle": metadata["uid"]},
            }
            volume = {"metadata": {"name": metadata["uid"]}, "spec": specification}
            self.api.call_api("POST", "/api/v1/persistentvolumes", volume)

    def _synchronize_pods(self) -> None:
        listed = self.api.call_api("GET", f"{self.namespace_path}/pods")["items"]
        resources = {each["metadata"]["uid"]: each for each in listed if "nodeName" in each["spec"]}
        pods = {
            uid: self.pods.get(uid) or Pod(self, each, next(self._addresses))
            for uid, each in resources.items()
        }
        for uid in self.pods.keys() - pods.keys():
            self.pods[uid].kill_process()
        self.pods = pods
        self._write_hosts()
        for uid, pod in pods.items():
            pod.synchronize_state(resources[uid])

    def _write_hosts(self) -> None:
        services = self.api.call_api("GET", f"{self.namespace_path}/services")["items"]
        # A pod has a name before it is ready only in such a Service.
        domains = {
            service["metadata"]["name"]: service["spec"]["selector"]
            for service in services
            if service["spec"]["clusterIP"] == "None"
            and service["spec"].get("publishNotReadyAddresses")
        }
        lines = ["127.0.0.1 localhost"]
        for pod in self.pods.values():
            specification, labels = pod.resource["spec"], pod.resource["metadata"]["labels"]
            domain = specification.get("subdomain")
            if domain in domains and domains[domain].items() <= labels.items():
                lines.append(
                    f"{pod.address} {specification['hostname']}.{domain}.{self._namespace}.svc"
                )
        new_file = self._hosts_file.with_suffix(".new")
        new_file.write_text("\n".join(lines) + "\n")
        new_file.replace(self._hosts_file)
