"""Starts real servers with TLS and tokens. STITCHGRAPH_COMMAND is the path of the launcher."""

import os
import socket
import subprocess
import time
import uuid

import pytest

from stitchgraph import Client, ClientOptions

COMMAND = os.environ["STITCHGRAPH_COMMAND"]
BASE_PORT = 27400


class Cluster:
    def __init__(self, directory, server_count, base_port):
        self.directory = directory
        self.ports = [base_port + 10 * index for index in range(server_count)]
        hosts = [f"127.0.0.{index + 1}:{port}" for index, port in enumerate(self.ports)]
        self.urls = [f"https://{host}" for host in hosts]
        subprocess.run([COMMAND, "cluster", "init", "--directory", directory, *hosts], check=True, capture_output=True)
        self.processes = {}
        for server_id in range(server_count):
            self.start_server(server_id)

    def start_server(self, server_id):
        config_file = self.directory / f"server-{server_id}" / "config.json"
        with (self.directory / f"server-{server_id}.log").open("a") as log_file:
            self.processes[server_id] = subprocess.Popen(
                [COMMAND, "server", "--config", config_file, "--id", str(server_id)],
                env={**os.environ, "STITCHGRAPH_SERVER_JAVA_OPTS": "-Xms512m -Xmx512m -XX:ActiveProcessorCount=2"},
                stdout=log_file,
                stderr=log_file,
            )

    def wait_until_healthy(self):
        command = [COMMAND, "status", "--check", "--url", self.urls[0], "--ca-file", self.directory / "ca.pem"]
        deadline = time.monotonic() + 180
        while subprocess.run([*command, "--token-file", self.directory / "read.token"], capture_output=True).returncode:
            assert time.monotonic() < deadline, f"the cluster in {self.directory} is not healthy"

    def stop_servers(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def create_options(self, role="write", **overrides):
        settings = {"token": (self.directory / f"{role}.token").read_text(), "ca_file": self.directory / "ca.pem"}
        return ClientOptions(**{"timeout_seconds": 20, **settings, **overrides})


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    started_cluster = Cluster(tmp_path_factory.mktemp("cluster") / "graph", 3, BASE_PORT)
    try:
        started_cluster.wait_until_healthy()
        yield started_cluster
    finally:
        started_cluster.stop_servers()


@pytest.fixture
def client(cluster):
    with Client(cluster.urls[0], cluster.create_options()) as opened_client:
        yield opened_client


@pytest.fixture
def create_key():
    """Returns a function that gives keys which no other test uses."""
    suffix = uuid.uuid4().hex
    return lambda name: f"{name}:{suffix}"


@pytest.fixture
def closed_url():
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{unused_socket.getsockname()[1]}"
