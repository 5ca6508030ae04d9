"""A real Prometheus with the shipped alerts, and the queries of those and of the dashboard."""

import contextlib
import json
import re
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Mapping, Sequence
from pathlib import Path

import yaml

from support.waiting import wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
# Their series exist only after such an event.
EVENT_QUERIES = {"KvhandoffFastPathDegraded", "Rescues and hedges"}


def list_shipped_queries() -> list[tuple[str, str]]:
    """Returns the name of each alert and panel, with each of its queries."""
    (group,) = yaml.safe_load((DEPLOY_DIRECTORY / "alerts.yml").read_text())["groups"]
    queries = [(rule["alert"], rule["expr"]) for rule in group["rules"]]
    for panel in json.loads((DEPLOY_DIRECTORY / "dashboard.json").read_text())["panels"]:
        queries += [(panel["title"], target["expr"]) for target in panel["targets"]]
    return [(name, query.replace("$__rate_interval", "1m")) for name, query in queries]


class Prometheus:
    """`addresses` has the targets of each role."""

    def __init__(
        self, addresses: Mapping[str, Sequence[str]], directory: Path, stack: contextlib.ExitStack
    ) -> None:
        config = {
            "global": {"scrape_interval": "500ms", "evaluation_interval": "500ms"},
            "rule_files": [str(DEPLOY_DIRECTORY / "alerts.yml")],
            "scrape_configs": [
                {"job_name": f"kvhandoff-{role}", "static_configs": [{"targets": targets}]}
                for role, targets in addresses.items()
            ],
        }
        config_path, log_path = directory / "prometheus.yml", directory / "prometheus.log"
        config_path.write_text(json.dumps(config))
        command = ["prometheus", f"--config.file={config_path}", "--web.listen-address=127.0.0.1:0"]
        command.append(f"--storage.tsdb.path={directory / 'prometheus'}")
        with log_path.open("w") as log_file:
            process = stack.enter_context(subprocess.Popen(command, stderr=log_file))
        stack.callback(process.kill)
        # Two threads log these messages, in either order.
        self._address = wait_until(
            lambda: re.search(
                r'\A(?=.*is ready).*"Listening on" address=(\S+)', log_path.read_text(), re.S
            ),
            "Prometheus to be ready",
        )[1]

    def fetch_samples(self, query: str) -> list[tuple[dict[str, str], float]]:
        url = f"http://{self._address}/api/v1/query?query={urllib.parse.quote(query)}"
        with urllib.request.urlopen(url, timeout=30) as response:
            samples = json.load(response)["data"]["result"]
        return [(sample["metric"], float(sample["value"][1])) for sample in samples]

    def evaluate_query(self, query: str) -> list[float]:
        return [value for _, value in self.fetch_samples(query)]

    def list_queries_without_data(self) -> set[str]:
        """Names the alerts and panels that lack a metric. Raises if a query is invalid."""
        names = set()
        for name, query in list_shipped_queries():
            self.evaluate_query(query)
            # With `bool`, a comparison keeps the series that fail it.
            if not self.evaluate_query(re.sub(r"\s(>|<=|==)\s", r" \1 bool ", query)):
                names.add(name)
        return names - EVENT_QUERIES
