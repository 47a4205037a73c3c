"""Faults of real servers."""

import signal
import time

import pytest

from stitchgraph import Client, StitchgraphError, UnknownOutcomeError


def write_chain(client, create_key, name, duration_seconds):
    """Checks the size after each write, and returns the longest call in seconds."""
    end_time = time.monotonic() + duration_seconds
    longest_seconds = 0
    size = 1
    while (start_time := time.monotonic()) < end_time:
        size += 1
        result = client.write_edges([(create_key(name), create_key(f"{name}{size}"))], check=[create_key(name)])
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        assert result.components[0].size == size
    return longest_seconds


@pytest.mark.parametrize("fault_signal", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_outlasts_the_loss_of_its_only_url(cluster, client, create_key, fault_signal):
    write_chain(client, create_key, "before", 1)
    process = cluster.processes[0]

    process.send_signal(fault_signal)
    try:
        assert write_chain(client, create_key, "after", 3) < 4
    finally:
        process.kill()
        process.wait()
        cluster.start_server(0)
        cluster.wait_until_healthy()


def test_write_to_silent_servers_has_an_unknown_outcome(cluster, client, create_key):
    client.read_version()
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        with pytest.raises(UnknownOutcomeError, match="DEADLINE_EXCEEDED"):
            client.write_edges([(create_key("a"), create_key("b"))], timeout_seconds=0.3)
        assert time.monotonic() - start_time < 1
        with pytest.raises(StitchgraphError) as failure:
            client.read_version(timeout_seconds=0.1)
        assert type(failure.value) is StitchgraphError
    finally:
        for process in cluster.processes.values():
            process.send_signal(signal.SIGCONT)

    write_chain(client, create_key, "after", 1)
    cluster.wait_until_healthy()


def test_write_without_a_connection_stores_nothing(closed_url):
    with Client(closed_url) as client, pytest.raises(StitchgraphError) as failure:
        client.write_edges([("a", "b")], timeout_seconds=1)

    assert (type(failure.value), failure.value.code) == (StitchgraphError, "CONNECTION_FAILED")
    assert closed_url in failure.value.message
