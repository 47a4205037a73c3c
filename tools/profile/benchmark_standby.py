#!/usr/bin/env python3
"""Measures the change feed, a standby and an increment beside the load of "stitchgraph bench", on two local clusters.

It needs Linux and a built checkout. The output ends with "name value" lines. docs/standby.md has the results.
"""

import argparse
import asyncio
import contextlib
import http.client
import json
import multiprocessing
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

LAUNCHER = str(Path(__file__).resolve().parents[2] / "bin" / "stitchgraph")
PROBE_INTERVAL_SECONDS = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in [
        ("servers", 6),
        ("shards", 6),
        ("standby-servers", 3),
        ("standby-shards", 24),
        ("rate", 300_000),
        ("preload", 2_000_000),
        ("warmup", 10),
        ("duration", 10),
        ("round-trip-millis", 80),
        ("base-port", 7600),
    ]:
        parser.add_argument("--" + name, type=int, default=default)
    for name, cpus in [("source-cpus", "14-31"), ("standby-cpus", "6-13"), ("client-cpus", "0-5")]:
        parser.add_argument("--" + name, default=cpus)
    return parser.parse_args()


def build_command(cpus: str, *arguments: object) -> list[str]:
    return ["taskset", "--cpu-list", cpus, LAUNCHER, *map(str, arguments)]


def run_command(cpus: str, *arguments: object) -> tuple[str, float]:
    """Returns the command's standard output and its duration in seconds."""
    start_time = time.monotonic()
    process = subprocess.run(build_command(cpus, *arguments), check=True, stdout=subprocess.PIPE, text=True)
    return process.stdout, time.monotonic() - start_time


def call_api(connection: http.client.HTTPConnection, target: str, body: object = None) -> Any:
    content = None if body is None else json.dumps(body)
    connection.request("GET" if body is None else "POST", target, content, {"Content-Type": "application/json"})
    response = connection.getresponse()
    result = response.read()
    if response.status != 200:
        raise RuntimeError(f"target={target} has status={response.status}: {result[:300]!r}")
    return result if target.startswith("/v1/export") else json.loads(result)


def open_connection(port: int) -> http.client.HTTPConnection:
    return http.client.HTTPConnection("127.0.0.1", port, timeout=120)


@contextlib.contextmanager
def start_cluster(directory: Path, cpus: str, server_count: int, shard_count: int, base_port: int) -> Iterator[None]:
    try:
        sizes = ["--servers", server_count, "--shards", shard_count, "--base-port", base_port]
        run_command(cpus, "cluster", "start", "--directory", directory, *sizes)
        yield
    finally:
        run_command(cpus, "cluster", "stop", "--directory", directory, "--delete")


def run_proxy(port: int, server_port: int, delay_seconds: float) -> None:
    """Forwards the connections to port, and delays each direction by delay_seconds."""

    async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(maxsize=256)

        async def write_chunks() -> None:
            while (item := await chunks.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                writer.write(item[1])
                await writer.drain()

        async def read_chunks() -> None:
            while chunk := await reader.read(1 << 20):
                await chunks.put((time.monotonic() + delay_seconds, chunk))
            await chunks.put((0, b""))

        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            await asyncio.gather(read_chunks(), write_chunks())

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", server_port, limit=1 << 20)
        await asyncio.gather(forward_bytes(reader, server_writer), forward_bytes(server_reader, writer))

    async def serve_connections() -> None:
        await (await asyncio.start_server(handle_connection, "127.0.0.1", port)).serve_forever()

    asyncio.run(serve_connections())


class Probes:
    """Follows the feed, flags a component of its own 50 times a second, and samples the standby's lag."""

    def __init__(self, source_port: int, standby_port: int) -> None:
        self.is_stopped = threading.Event()
        self.event_times: dict[str | None, float] = {}
        self.acknowledgements: list[tuple[float, str]] = []
        self.lag_samples: list[tuple[float, float]] = []
        self.event_count = 0
        tasks = [
            (self.follow_feed, source_port + 1),
            (self.flag_components, source_port),
            (self.sample_lag, standby_port),
        ]
        self.threads = [
            threading.Thread(target=task, args=(open_connection(port),), daemon=True) for task, port in tasks
        ]
        for thread in self.threads:
            thread.start()

    def follow_feed(self, connection: http.client.HTTPConnection) -> None:
        page = call_api(connection, "/v1/changes")
        while page["events"] or not self.is_stopped.is_set():
            page = call_api(connection, "/v1/changes?waitMillis=1000&cursor=" + page["nextCursor"])
            receive_time = time.monotonic()
            self.event_count += len(page["events"])
            self.event_times.update({event.get("previousComponentId"): receive_time for event in page["events"]})
            if self.is_stopped.is_set() and page["resolvedVersion"] == page["latestVersion"]:
                return

    def flag_components(self, connection: http.client.HTTPConnection) -> None:
        call_api(connection, "/v1/bans", {"nodes": ["probe:banned"], "banned": True})
        while not self.is_stopped.wait(PROBE_INTERVAL_SECONDS):
            key = f"probe:{len(self.acknowledgements)}"
            created = call_api(connection, "/v1/edges", {"edges": [{"source": key, "target": key}], "check": [key]})
            call_api(connection, "/v1/edges", {"edges": [{"source": key, "target": "probe:banned"}]})
            self.acknowledgements.append((time.monotonic(), created["components"][0]["componentId"]))

    def sample_lag(self, connection: http.client.HTTPConnection) -> None:
        while not self.is_stopped.wait(PROBE_INTERVAL_SECONDS):
            self.lag_samples.append((time.monotonic(), call_api(connection, "/v1/replication")["lagMillis"]))

    def summarize_samples(self, start_time: float, end_time: float) -> dict[str, float]:
        """Stops the probes. An event that is missing raises KeyError."""
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()
        latencies = [
            1000 * (self.event_times[component_id] - sample_time)
            for sample_time, component_id in self.acknowledgements
            if start_time <= sample_time <= end_time
        ]
        lags = [lag for sample_time, lag in self.lag_samples if start_time <= sample_time <= end_time]
        return {
            "feed_events": self.event_count,
            **compute_percentiles("feed", latencies),
            **compute_percentiles("lag", lags),
        }


def compute_percentiles(name: str, values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    return {f"{name}_p{percent}_millis": ordered[len(ordered) * percent // 100] for percent in (50, 99)}


def wait_until_current(standby_port: int) -> None:
    connection = open_connection(standby_port)
    start_time_millis = call_api(connection, "/v1/replication")["timeMillis"]
    while call_api(connection, "/v1/replication")["sourceTimeMillis"] < start_time_millis:
        time.sleep(0.1)


def run_load(
    options: argparse.Namespace, directory: Path, on_measurement_end: Callable[[], None] = lambda: None
) -> tuple[dict[str, str], float]:
    """Returns the figures of "bench" about checks, and the start of its measurement."""
    arguments = [
        "--preload",
        options.rate,
        "--rate",
        options.rate,
        "--warmup",
        options.warmup,
        "--duration",
        options.duration,
    ]
    command = build_command(options.client_cpus, "bench", "--cluster", directory, *arguments, "--connections", 8192)
    lines = []
    start_time = 0.0
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        assert process.stdout is not None
        for line in process.stdout:
            lines.append(line.split())
            if line.startswith("step 1 begins"):
                start_time = time.monotonic()
                threading.Timer(options.duration, on_measurement_end).start()
    if process.returncode != 0:
        raise RuntimeError(f"bench has returncode={process.returncode}: {lines[-20:]}")
    figures = {fields[0]: fields[1] for fields in lines if len(fields) == 2}
    return {name: value for name, value in figures.items() if "write_check_p" in name or "miss" in name}, start_time


def measure_increment(options: argparse.Namespace, port: int, url: str) -> dict[str, float]:
    """Adds 1% of the edges, and returns the times of the increment and of the full export, without a JVM's start."""
    connection = open_connection(port)
    full_lines = call_api(connection, "/v1/export?timeoutMillis=60000")
    end = json.loads(full_lines[full_lines.rindex(b"{") :])
    edges = "".join(f"new:{index // 2},newer:{index}\n" for index in range(end["edgeCount"] // 100))
    command = build_command(options.client_cpus, "import", "--url", url)
    subprocess.run(command, input=edges, text=True, check=True, capture_output=True)
    results = {"export_edges": end["edgeCount"]}
    for name, query in [("increment_seconds", f"&afterVersion={end['version']}"), ("export_seconds", "")]:
        start_time = time.monotonic()
        call_api(connection, "/v1/export?timeoutMillis=60000" + query)
        results[name] = time.monotonic() - start_time
    return results


def run_benchmark(options: argparse.Namespace, directory: Path) -> dict[str, float | str]:
    source_port, standby_port, proxy_port = options.base_port, options.base_port + 100, options.base_port + 200
    source, standby_url = directory / "source", f"http://127.0.0.1:{standby_port}"
    proxy_ports = range(proxy_port, proxy_port + min(options.servers, 3))
    for port in proxy_ports:
        arguments = (port, source_port + port - proxy_port, options.round_trip_millis / 2000)
        multiprocessing.Process(target=run_proxy, args=arguments, daemon=True).start()
    with start_cluster(source, options.source_cpus, options.servers, options.shards, source_port):
        sizes = (options.standby_servers, options.standby_shards, standby_port)
        with start_cluster(directory / "standby", options.standby_cpus, *sizes):
            source_urls = ",".join(f"http://127.0.0.1:{port}" for port in proxy_ports)
            replicate = subprocess.Popen(
                build_command(options.standby_cpus, "replicate", "--from", source_urls, "--to", standby_url)
            )
            try:
                run_command(
                    options.client_cpus, "bench", "--cluster", source, "--preload", options.preload, "--duration", 0
                )
                wait_until_current(standby_port)
                probes = Probes(source_port, standby_port)
                checks, start_time = run_load(options, source, probes.is_stopped.set)
                end_time = start_time + options.duration
                run_command(options.client_cpus, "cluster", "promote", "--catch-up", "--url", standby_url)
                call_api(open_connection(standby_port), "/v1/edges", {"edges": [{"source": "a:1", "target": "b:1"}]})
                results: dict[str, float | str] = {
                    "pause_seconds": time.monotonic() - end_time,
                    **probes.summarize_samples(start_time, end_time - 1),
                }
            finally:
                replicate.terminate()
        results |= {"with_standby_" + name: value for name, value in checks.items()}
        results |= {"alone_" + name: value for name, value in run_load(options, source)[0].items()}
        return results | measure_increment(options, source_port, f"http://127.0.0.1:{source_port}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        for figure_name, figure in run_benchmark(parse_arguments(), Path(temporary_directory)).items():
            print(figure_name, round(figure, 3) if isinstance(figure, float) else figure)
