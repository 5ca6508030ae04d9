"""Runs helm and kubectl."""

import json
import subprocess
import time
from pathlib import Path

import yaml

REPOSITORY = Path(__file__).parents[2]
CHART = REPOSITORY / "deploy"
TIMEOUT_S = 300


def run_command(*command, stdin=None):
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=TIMEOUT_S)
    if result.returncode != 0:
        raise RuntimeError(f"{command} failed: {result.stderr}")
    return result.stdout


def run_helm(*command, namespace, values):
    arguments = ["kvhandoff", CHART, "--namespace", namespace, "--values=-"]
    return run_command("helm", *command, *arguments, stdin=json.dumps(values))


def render_chart(values):
    """Returns the documents by kind and name."""
    documents = yaml.safe_load_all(run_helm("template", namespace="serving", values=values))
    return {(item["kind"], item["metadata"]["name"]): item for item in documents if item}


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)
