"""Reads the Kubernetes manifests."""

from pathlib import Path
from typing import Any

import yaml

DIRECTORY = Path(__file__).parents[3] / "deploy" / "kubernetes"


def read_container(file_name: str) -> Any:
    [workload] = (
        document
        for document in yaml.safe_load_all((DIRECTORY / file_name).read_text())
        if "template" in document["spec"]
    )
    [container] = workload["spec"]["template"]["spec"]["containers"]
    return container
