"""A real Kubernetes control plane on loopback: etcd, the API server, the controllers and the scheduler."""

import json
import secrets
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

PROGRAMS = (
    "etcd",
    "kube-apiserver",
    "kube-controller-manager",
    "kube-scheduler",
    "kubectl",
    "helm",
    "openssl",
)
CONTROLLERS = (
    "statefulset,job,disruption,garbagecollector,serviceaccount,root-ca-cert-publisher,"
    "persistentvolume-binder,pvc-protection"
)

Result = TypeVar("Result")


def wait_until(condition: Callable[[], Result], description: str, timeout_s: float = 180) -> Result:
    """Returns the first true result of `condition`. An OSError counts as false."""
    deadline = time.monotonic() + timeout_s
    last_error = None
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except OSError as error:
            last_error = error
        time.sleep(0.2)
    raise AssertionError(f"timed out after {timeout_s} s waiting until {description}: {last_error}")


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class ControlPlane:
    def __init__(self, directory: Path) -> None:
        self.port = find_free_port()
        self.kubeconfig = directory / "kubeconfig"
        self._directory = directory
        self._token = secrets.token_hex()
        self._ca_file = directory / "certificates/apiserver.crt"
        self._processes: list[subprocess.Popen[bytes]] = []

    def start_processes(self) -> None:
        etcd_url, peer_url = (f"http://127.0.0.1:{find_free_port()}" for _ in range(2))
        self._start_process(
            "etcd",
            f"--data-dir={self._directory}/etcd",
            f"--listen-client-urls={etcd_url}",
            f"--advertise-client-urls={etcd_url}",
            f"--listen-peer-urls={peer_url}",
        )
        key_file, token_file = self._directory / "accounts.key", self._directory / "tokens.csv"
        subprocess.run(
            ["openssl", "genrsa", "-out", key_file, "2048"], check=True, capture_output=True
        )
        token_file.write_text(f"{self._token},admin,admin,system:masters\n")
        self._start_process(
            "kube-apiserver",
            f"--etcd-servers={etcd_url}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={self.port}",
            f"--cert-dir={self._ca_file.parent}",
            f"--token-auth-file={token_file}",
            "--authorization-mode=RBAC",
            "--service-cluster-ip-range=10.0.0.0/24",
            "--service-account-issuer=test",
            f"--service-account-key-file={key_file}",
            f"--service-account-signing-key-file={key_file}",
            # No node controller removes that taint.
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        wait_until(
            lambda: self.call_api("GET", "/api/v1/namespaces/default"), "the API server answers"
        )
        self._write_kubeconfig()
        options = f"--kubeconfig={self.kubeconfig}", "--leader-elect=false", "--secure-port=0"
        self._start_process("kube-scheduler", *options)
        self._start_process(
            "kube-controller-manager",
            *options,
            f"--controllers={CONTROLLERS}",
            f"--root-ca-file={self._ca_file}",
        )

    def stop_processes(self) -> None:
        for process in self._processes:
            process.kill()
            process.wait()

    def call_api(self, method: str, path: str, body: object = None) -> Any:
        """Raises urllib.error.HTTPError for an error status. A PATCH is a JSON merge patch."""
        content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            f"https://127.0.0.1:{self.port}{path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self._token}", "Content-Type": content_type},
            method=method,
        )
        tls = ssl.create_default_context(cafile=self._ca_file)
        with urllib.request.urlopen(request, context=tls, timeout=60) as response:
            return json.load(response)

    def _write_kubeconfig(self) -> None:
        cluster = {
            "server": f"https://127.0.0.1:{self.port}",
            "certificate-authority": str(self._ca_file),
        }
        config = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "admin", "user": {"token": self._token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}],
            "current-context": "test",
        }
        self.kubeconfig.touch(mode=0o600)
        self.kubeconfig.write_text(json.dumps(config))

    def _start_process(self, *command: str) -> None:
        with (self._directory / f"{command[0]}.log").open("wb") as log:
            self._processes.append(subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT))
