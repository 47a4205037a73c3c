"""Prints where the time of many machines went, from the files of record_profile.py."""

import argparse
import json
import math
import re
from dataclasses import dataclass
from pathlib import Path

BUCKET_NAME = re.compile(r'_bucket\{(\w+="\w+"),le="(.*)"\}')
WRITE_SERIES = 'call="edges"'
SLOWEST_SERVER_COUNT = 6
MIN_REPORTED_RATE = 0.01


@dataclass
class Profile:
    server_id: int
    rates: dict[str, float]
    round_trip_millis: list[float]

    def sum_rates(self, prefix: str) -> float:
        return sum(rate for name, rate in self.rates.items() if name.startswith(prefix))


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[max(0, math.ceil(share * len(values)) - 1)]


def sum_buckets(profiles: list[Profile], series: str) -> dict[float, float]:
    """Returns the cumulative rate of each bucket by its upper bound in milliseconds."""
    buckets: dict[float, float] = {}
    for profile in profiles:
        for name, rate in profile.rates.items():
            if (match := BUCKET_NAME.search(name)) and match[1] == series:
                bound = float(match[2]) * 1000
                buckets[bound] = buckets.get(bound, 0) + rate
    return buckets


def estimate_quantile(buckets: dict[float, float], share: float) -> float:
    """Interpolates linearly within a bucket, as Prometheus does."""
    rank = share * buckets.get(math.inf, 0)
    lower_bound = lower_rate = 0.0
    for bound, rate in sorted(buckets.items()):
        if rate >= rank and bound < math.inf:
            return lower_bound + (bound - lower_bound) * (rank - lower_rate) / (rate - lower_rate)
        if bound < math.inf:
            lower_bound, lower_rate = bound, rate
    return lower_bound


def format_spread(values: list[float]) -> str:
    return "".join(f"{get_percentile(values, share):12.2f}" for share in (0.5, 0.9, 1))


def print_latencies(profiles: list[Profile]) -> None:
    print(f"{'Milliseconds':34}{'per second':>12}{'p50':>8}{'p99':>8}{'p99 of half':>12}{'of 90%':>12}{'of all':>12}")
    names = {match[1] for profile in profiles for name in profile.rates if (match := BUCKET_NAME.search(name))}
    for series in sorted(names):
        buckets = sum_buckets(profiles, series)
        server_buckets = (sum_buckets([profile], series) for profile in profiles)
        tails = [estimate_quantile(each, 0.99) for each in server_buckets if each]
        quantiles = "".join(f"{estimate_quantile(buckets, share):8.1f}" for share in (0.5, 0.99))
        print(f"{series:34}{buckets[math.inf]:12.0f}{quantiles}{format_spread(tails)}")
    round_trips = [millis for profile in profiles for millis in profile.round_trip_millis]
    quantiles = "".join(f"{get_percentile(round_trips, share):8.1f}" for share in (0.5, 0.99))
    tails = [get_percentile(profile.round_trip_millis, 0.99) for profile in profiles]
    print(f"{'ICMP round trip':46}{quantiles}{format_spread(tails)}")


def print_rates(profiles: list[Profile]) -> None:
    print(f"\n{'Per second; times in cores':46}{'sum':>16}{'median':>12}{'90%':>12}{'highest':>12}")
    names = {name for profile in profiles for name in profile.rates if "{" not in name}
    for name in sorted(names | {"run.server.", "run.other.", "queue.server.", "queue.other."}):
        rates = [profile.sum_rates(name) if name[-1] == "." else profile.rates.get(name, 0) for profile in profiles]
        if sum(rates) >= MIN_REPORTED_RATE * len(rates):
            print(f"{name:46}{sum(rates):16.2f}{format_spread(rates)}")


def print_slowest_servers(profiles: list[Profile]) -> None:
    columns = ["run.server.", "run.other.", "cpu.steal", "disk.busy", "edges_written", "frames_sent"]
    print(f"\n{'Slowest gateways':18}{'write p99':>10}{'ICMP p50':>10}" + "".join(f"{name:>14}" for name in columns))
    tails = [(estimate_quantile(sum_buckets([profile], WRITE_SERIES), 0.99), profile) for profile in profiles]
    for tail, profile in sorted(tails, key=lambda pair: -pair[0])[:SLOWEST_SERVER_COUNT]:
        rates = "".join(f"{profile.sum_rates(name):14.2f}" for name in columns)
        print(f"{profile.server_id:<18}{tail:10.1f}{get_percentile(profile.round_trip_millis, 0.5):10.1f}{rates}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    records = [json.loads(line) for path in parser.parse_args().files for line in path.read_text().splitlines()]
    profiles = [Profile(record["serverId"], record["rates"], record["roundTripMillis"]) for record in records]
    print_latencies(profiles)
    print_rates(profiles)
    print_slowest_servers(profiles)


if __name__ == "__main__":
    main()
