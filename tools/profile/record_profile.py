"""Records how one machine and its server spend an interval, as one line of JSON. It needs root for its ICMP echoes."""

import argparse
import json
import os
import random
import re
import socket
import ssl
import struct
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRIC_LINE = re.compile(
    r"^stitchgraph_(\w+_total|(?:step|request)_duration_seconds_(?:bucket|sum)\{.*\}) (\S+)$", re.M
)
ECHO_INTERVAL_SECONDS = 0.05
ECHO_TIMEOUT_SECONDS = 1.0


def read_thread_times(server_pid: int) -> dict[tuple[str, str], int]:
    """Returns the nanoseconds that each thread has run and has been queued, by counter name and thread id."""
    times = {}
    for task in Path("/proc").glob("[0-9]*/task/*"):
        process = task.parent.parent
        with suppress(FileNotFoundError, ProcessLookupError):
            is_server = process.name == str(server_pid)
            name = re.sub(r"[-#/:]?\d.*", "", ((task if is_server else process) / "comm").read_text().strip())
            run_nanos, queue_nanos, _ = (task / "schedstat").read_text().split()
            owner = "server" if is_server else "other"
            times[f"run.{owner}.{name}", task.name] = int(run_nanos)
            times[f"queue.{owner}.{name}", task.name] = int(queue_nanos)
    return times


def read_machine_counters() -> dict[str, float]:
    """Times are in seconds."""
    values: dict[str, float] = {}
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        values[f"cpu.{state}"] = int(ticks) / os.sysconf("SC_CLK_TCK")
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/stat")]
    values["disk.busy"] = max(int(fields[9]) for fields in disks) / 1000
    values["disk.readBytes"] = sum(int(fields[2]) for fields in disks) * 512
    values["disk.writtenBytes"] = sum(int(fields[6]) for fields in disks) * 512
    names, numbers = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    values["net.retransmissions"] = int(numbers[names.index("RetransSegs")])
    for device in Path("/sys/class/net").glob("*/statistics"):
        for name in ("tx_packets", "rx_packets", "tx_bytes"):
            values[f"net.{device.parent.name}.{name}"] = int((device / name).read_text())
    return values


def fetch_metrics(directory: Path, url: str) -> dict[str, float]:
    token = (directory / "read.token").read_text().strip()
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"})
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    with urllib.request.urlopen(request, context=context, timeout=10) as response:
        return {name: float(value) for name, value in METRIC_LINE.findall(response.read().decode())}


def measure_round_trips(hosts: list[str], end_time: float) -> list[float]:
    """Returns the milliseconds of ICMP echoes to random hosts. An echo never enters a server."""
    addresses = [socket.gethostbyname(host) for host in hosts]
    round_trips: list[float] = []
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as connection:
        connection.settimeout(ECHO_TIMEOUT_SECONDS)
        while time.time() < end_time:
            sequence = len(round_trips) % 0x8000
            address = random.choice(addresses)
            start_time = time.monotonic()
            connection.sendto(struct.pack("!BBHHH", 8, 0, 0xF7FE - sequence, 1, sequence), (address, 0))
            with suppress(TimeoutError):
                while connection.recv(64)[20:] != struct.pack("!BBHHH", 0, 0, 0xFFFE - sequence, 1, sequence):
                    pass
            round_trips.append(round((time.monotonic() - start_time) * 1000, 2))
            time.sleep(ECHO_INTERVAL_SECONDS)
    return round_trips


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the configuration that bin/scale-run wrote")
    parser.add_argument("server_id", type=int)
    parser.add_argument("pid", type=int)
    parser.add_argument("--url", help="the server's URL; omit it for the process of a client")
    parser.add_argument("start_time", type=float, help="Unix time")
    parser.add_argument("end_time", type=float, help="Unix time")
    arguments = parser.parse_args()
    hosts = [host.split(":")[0] for host in (arguments.directory / "hosts").read_text().split()[0].split(",")]

    time.sleep(max(0.0, arguments.start_time - time.time()))
    first_counters = fetch_metrics(arguments.directory, arguments.url) if arguments.url else {}
    start_time = time.time()
    first_counters |= read_machine_counters()
    first_times = read_thread_times(arguments.pid)
    round_trips = measure_round_trips(hosts, arguments.end_time)
    last_counters = fetch_metrics(arguments.directory, arguments.url) if arguments.url else {}
    seconds = time.time() - start_time
    last_counters |= read_machine_counters()
    counters = {name: value - first_counters.get(name, 0) for name, value in last_counters.items()}
    for key, nanos in read_thread_times(arguments.pid).items():
        counters[key[0]] = counters.get(key[0], 0) + (nanos - first_times.get(key, 0)) / 1e9
    rates = {name: round(value / seconds, 4) for name, value in counters.items() if value / seconds >= 1e-4}
    print(json.dumps({"serverId": arguments.server_id, "rates": rates, "roundTripMillis": round_trips}))


if __name__ == "__main__":
    main()
