"""Attaches trees to the largest component, detaches each with one removal, and checks both versions' components."""

import argparse
import json
import random
import ssl
import time
import urllib.parse
import urllib.request
import uuid
from pathlib import Path
from typing import Any

TREE_NODE_COUNT = 1000
POLL_INTERVAL_SECONDS = 0.05


class Cluster:
    def __init__(self, directory: Path, url: str) -> None:
        self.url = url
        self.token = (directory / "admin.token").read_text().strip()
        self.context = ssl.create_default_context(cafile=directory / "ca.pem")

    def call_api(self, path: str, body: object = None, **parameters: object) -> Any:
        request = urllib.request.Request(
            f"{self.url}{path}?{urllib.parse.urlencode(parameters)}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"},
        )
        with urllib.request.urlopen(request, context=self.context, timeout=60) as response:
            return json.load(response)

    def read_component(self, key: str, version: int) -> tuple[str | None, int]:
        result = self.call_api("/v1/component", node=key, version=version)
        return result["componentId"], result["size"]

    def run_removal(self, request: object) -> Any:
        operation = self.call_api("/v1/removals", request)
        while operation["state"] not in ("done", "failed"):
            time.sleep(POLL_INTERVAL_SECONDS)
            operation = self.call_api(f"/v1/operations/{operation['operationId']}")
        if operation["state"] == "failed":
            raise SystemExit(f"the removal has failed: {operation}")
        return operation


def build_edge(source: str, target: str) -> dict[str, str]:
    return {"source": source, "target": target, "type": "link"}


def check_split(cluster: Cluster, giant_key: str, link_degree: int) -> None:
    """Removes the edge between the tree and giant_key if link_degree is 0, and else a node with that many edges."""
    prefix = f"split:{uuid.uuid4().hex[:8]}:"
    tree_keys = [f"{prefix}{index}" for index in range(TREE_NODE_COUNT)]
    edges = [build_edge(key, tree_keys[random.randrange(index)]) for index, key in enumerate(tree_keys) if index > 0]
    link_key = f"{prefix}link" if link_degree else tree_keys[0]
    link_edges = [build_edge(link_key, key) for key in [giant_key, *tree_keys][: max(1, link_degree)]]
    attached_version = cluster.call_api("/v1/edges", {"edges": edges + link_edges})["version"]
    giant_id, attached_size = cluster.read_component(giant_key, attached_version)

    start_time = time.time()
    operation = cluster.run_removal({"nodes": [link_key]} if link_degree else {"edges": link_edges})
    seconds = time.time() - start_time

    version = operation["version"]
    tree_id, _ = cluster.read_component(tree_keys[0], version)
    actual = [cluster.read_component(key, at) for at in (version - 1, version) for key in (giant_key, tree_keys[-1])]
    detached_size = attached_size - TREE_NODE_COUNT - bool(link_degree)
    expected = [(giant_id, attached_size)] * 2 + [(giant_id, detached_size), (tree_id, TREE_NODE_COUNT)]
    if actual != expected or tree_id == giant_id:
        raise SystemExit(f"link_degree={link_degree} at version={version} has actual={actual}, expected={expected}")
    print(
        f"link_degree={link_degree} start_time={start_time:.1f} seconds={seconds:.2f}",
        f"attempt={operation.get('attempt')} giant_size={detached_size}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the configuration that bin/scale-run wrote")
    parser.add_argument("url")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.directory, arguments.url)
    giant_id = cluster.call_api("/v1/status")["graph"]["largestComponents"][0]["componentId"]
    giant_key = cluster.call_api("/v1/members", componentId=giant_id, limit=100)["members"][-1]
    for link_degree in (0, 11, 801):
        check_split(cluster, giant_key, link_degree)


if __name__ == "__main__":
    main()
