"""Checks what an operator sees: `freshpipe status`, the dashboard in Chromium, and the alerts in Prometheus."""

import json
import os
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any
from urllib.parse import urlencode, urlsplit

from cluster import CA_FILE, TOKEN, Cluster
from harness import LAUNCHER, REPOSITORY_ROOT, Json, wait_until

# From the drill's base port, above those of a local cluster.
PROMETHEUS_PORT_OFFSET = 198
WEB_DRIVER_PORT_OFFSET = 199
HEALTHY_VERDICT = "Within budget"


def call_local_service(url: str, body: Json | None = None, method: str | None = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(urllib.request.Request(url, data, method=method), timeout=60) as response:
        return json.load(response)


class Monitor:
    def __init__(self, cluster: Cluster, node_id: int, stack: ExitStack) -> None:
        self.cluster = cluster
        self.drill = cluster.drill
        self.node_url = cluster.get_url(node_id)
        self.stack = stack
        self.prometheus_url = self.start_prometheus()
        self.browser_url = self.start_browser()
        call_local_service(self.browser_url + "/url", {"url": self.node_url})
        self.run_script("sessionStorage.setItem('freshpipe-token', arguments[0])", TOKEN or "")
        call_local_service(self.browser_url + "/refresh", {})

    def start_process(self, program: str, *arguments: str) -> None:
        """Starts program at a priority below the load generator's."""
        with (self.drill.directory / f"{program}.log").open("w") as log:
            process = subprocess.Popen(["nice", "-n19", program, *arguments], stdout=log, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)

    def start_prometheus(self) -> str:
        address = f"127.0.0.1:{self.drill.base_port + PROMETHEUS_PORT_OFFSET}"
        targets = [urlsplit(node["http_url"]).netloc for node in self.cluster.get_nodes()]
        security = {"scheme": "https", "tls_config": {"ca_file": CA_FILE}, "authorization": {"credentials": TOKEN}}
        config_file = self.drill.directory / "prometheus.yaml"
        config_file.touch(mode=0o600)
        config_file.write_text(json.dumps({
            "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
            "rule_files": [str(REPOSITORY_ROOT / "distribution/prometheus/alerts.yaml")],
            "scrape_configs": [
                {"job_name": "freshpipe", "static_configs": [{"targets": targets}], **(security if TOKEN else {})}]}))
        self.start_process(
            "prometheus", f"--config.file={config_file}", f"--web.listen-address={address}",
            f"--storage.tsdb.path={self.drill.directory / 'prometheus'}")
        return f"http://{address}"

    def start_browser(self) -> str:
        """Returns the URL of a WebDriver session."""
        port = self.drill.base_port + WEB_DRIVER_PORT_OFFSET
        self.start_process("chromedriver", f"--port={port}")
        driver_url = f"http://127.0.0.1:{port}"
        wait_until(lambda: call_local_service(driver_url + "/status"), "chromedriver to start", 30)
        arguments = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
                     "--disable-background-networking", "--disable-component-update", "--disable-sync"]
        session = call_local_service(driver_url + "/session", {"capabilities": {"alwaysMatch": {
            # The cluster's certificates come from its own authority.
            "acceptInsecureCerts": True,
            "goog:chromeOptions": {"args": arguments + (["--no-sandbox"] if os.getuid() == 0 else [])}}}})
        session_url = f"{driver_url}/session/{session['value']['sessionId']}"
        self.stack.callback(call_local_service, session_url, method="DELETE")
        return session_url

    def run_script(self, script: str, *arguments: str) -> Any:
        return call_local_service(self.browser_url + "/execute/sync", {"script": script, "args": arguments})["value"]

    def read_dashboard(self) -> list[str]:
        """Returns the page's verdict, followed by its problems."""
        return list(self.run_script("return [...document.querySelectorAll('#verdict, #problems li')].map(e => e.innerText)"))

    def evaluate_query(self, query: str) -> list[Json]:
        return list(call_local_service(f"{self.prometheus_url}/api/v1/query?{urlencode({'query': query})}")["data"]["result"])

    def record_reports(self, name: str) -> Json:
        """Records and returns the three reports. An alert is pending until its condition has lasted for its delay."""
        reports = {
            "alerts": {each["metric"]["alertname"]: each["metric"]["alertstate"] for each in self.evaluate_query("ALERTS")},
            "dashboard": self.read_dashboard(),
        }
        self.drill.record_figure(f"{name}: reports", reports)
        command = ["nice", "-n19", LAUNCHER, "status", "--url", self.node_url]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        (self.drill.directory / f"status {name}.txt").write_text(result.stdout + result.stderr)
        return {**reports, "status": result.stdout}

    def check_problem(self, name: str, expected_text: str, *expected_alerts: str) -> None:
        reports = self.record_reports(name)
        self.drill.check_condition(expected_text in reports["status"], f"{name}: the status has '{expected_text}'")
        self.drill.check_condition(
            any(expected_text in line for line in reports["dashboard"]), f"{name}: the dashboard has '{expected_text}'")
        for alert in expected_alerts:
            self.drill.check_condition(alert in reports["alerts"], f"{name}: {alert} is pending or firing")

    def check_healthy(self, name: str) -> None:
        is_healthy = False
        with suppress(TimeoutError):
            wait_until(lambda: self.read_dashboard() == [HEALTHY_VERDICT], "a healthy dashboard", 15)
            is_healthy = True
        self.record_reports(name)
        self.drill.check_condition(is_healthy, f"{name}: the dashboard shows '{HEALTHY_VERDICT}'")


@contextmanager
def run_monitor(cluster: Cluster, node_id: int) -> Iterator[Monitor]:
    """Scrapes all nodes, and keeps the dashboard of node_id open."""
    with ExitStack() as stack:
        yield Monitor(cluster, node_id, stack)
