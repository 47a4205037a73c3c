"""The calls, against a real cluster."""

import asyncio
import itertools
import os
import pickle
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path

import pytest

from stitchgraph import AsyncClient, Client, Edge, SearchLimits, SkippedNodesError, StitchgraphError

LIMITS = SearchLimits(max_hops=4, max_degree=30)


def test_check_reflects_its_own_edges(client, create_key):
    account, device, card = map(create_key, ["account", "dévice", "card"])
    client.ban_nodes([account])
    first_version = client.write_edges([Edge(account, device, "logged_in_from")]).version

    result = client.write_edges([(card, device)], check=[card, create_key("absent")], nearest_ban=LIMITS)

    component, absent = result.components
    assert (component.node, component.size, component.banned_count, component.banned) == (card, 3, 1, False)
    assert component.nearest_ban.nodes == [card, device, account]
    assert component.nearest_ban.hops == 2
    assert component.nearest_ban.edges[1] == (account, device, "logged_in_from", first_version)
    assert component.nearest_ban.edge_version == result.version
    assert (absent.component_id, absent.size, bool(absent.nearest_ban)) == (None, 0, False)


def test_failed_search_raises_while_its_write_succeeds(client, create_key):
    nodes = [create_key(f"node{index}") for index in range(5)]
    client.ban_nodes(nodes[-1:])

    result = client.write_edges(
        itertools.pairwise(nodes),
        check=nodes[:1],
        nearest_ban=SearchLimits(max_degree=9, max_visited=1),
    )

    assert result.components[0].size == 5
    with pytest.raises(StitchgraphError, match="LIMIT_EXCEEDED"):
        _ = result.components[0].nearest_ban


def test_reads_in_each_mode(client, create_key):
    first, second = create_key("a"), create_key("b")
    old_version = client.read_version()
    client.write_edges([(first, second)])

    assert client.read_connected(first, second)
    pinned = client.read_connected(first, second, version=old_version)
    assert (bool(pinned), pinned.version, pinned.lag_millis) == (False, old_version, None)
    assert client.read_components([first], max_lag_millis=5000).lag_millis <= 5000
    assert client.read_component(first).size == 2
    assert client.find_path([first], target=second).hops == 1
    assert not client.find_path([first], SearchLimits(edge_types=["other"]), target=second)
    assert not client.find_path([first])


def test_unban_lifts_only_earlier_bans(client, create_key):
    node = create_key("account")
    old_version = client.read_version()
    client.ban_nodes([node])

    with pytest.raises(SkippedNodesError) as failure:
        client.unban_nodes([node], based_on_version=old_version)

    assert pickle.loads(pickle.dumps(failure.value)).skipped_nodes == [node]
    assert client.read_component(node).banned
    client.unban_nodes([node])
    assert not client.read_component(node).banned


def test_path_has_the_reason_of_the_ban_at_a_time(client, create_key):
    node = create_key("account")
    client.ban_nodes([node], reason="chargeback", reference="CASE-1")
    time.sleep(0.15)
    between = datetime.now(timezone.utc)
    time.sleep(0.15)
    client.ban_nodes([node], reason="ring")

    path = client.find_path([node], version=client.find_version(between))

    assert (path.reason, path.reference) == ("chargeback", "CASE-1")
    assert client.find_path([node]).reason == "ring"
    with pytest.raises(StitchgraphError, match="reason"):
        client.ban_nodes([node], reason="x" * 257)


def test_neighbors_are_paged_in_both_directions_at_one_version(client, create_key):
    account, card, device = create_key("account"), create_key("card"), create_key("device")
    version = client.write_edges([(account, card, "paid_with"), (device, account)]).version

    page = client.read_neighbor_page(account, limit=1)
    client.write_edges([(account, create_key("card"))])
    last_page = client.read_neighbor_page(cursor=page.next_cursor)

    expected_edges = {(account, card, "paid_with", version), (device, account, "link", version)}
    assert {*page.edges, *last_page.edges} == expected_edges
    assert (len(page.edges), page.size, last_page.next_cursor) == (1, 3, None)
    assert len(client.read_neighbor_page(account).edges) == 3
    assert set(client.read_neighbor_page(account, version=version).edges) == expected_edges
    assert client.read_neighbor_page(create_key("absent")).component_id is None
    with pytest.raises(StitchgraphError, match="cursor cannot be combined with mode"):
        client.read_neighbor_page(cursor=page.next_cursor, version=version)


def test_invalid_keys_are_refused_or_skipped(client, create_key):
    card = create_key("card")
    edges = [(card, None), (card, "address:a\nb"), (card, "name:\ud800"), (card, create_key("device"))]

    with pytest.raises(StitchgraphError, match="INVALID_ARGUMENT") as failure:
        client.write_edges(edges)

    assert type(failure.value) is StitchgraphError
    assert client.read_component(card).component_id is None
    result = client.write_edges(edges, check=[card], skip_invalid=True)
    assert (result.skipped_edges, result.components[0].size) == ([0, 1, 2], 2)


@pytest.mark.parametrize("value", [None, float("nan"), 7, b"device:1"])
def test_skip_invalid_skips_keys_and_types_that_are_not_strings(client, create_key, value):
    card = create_key("card")
    edges = [(card, value), (value, card), (card, create_key("account"), value), (card, create_key("device"))]

    result = client.write_edges(edges, check=[card], skip_invalid=True)

    assert (result.skipped_edges, result.components[0].size) == ([0, 1, 2], 2)


@pytest.mark.parametrize(
    ("edges", "arguments"),
    [([("a", "b")], {"check": "card:9"}), (("ab", "cd"), {}), ([("a", 7)], {}), ([{"source": "a", "target": "b"}], {})],
)
def test_refuses_arguments_of_the_wrong_shape(client, edges, arguments):
    with pytest.raises(TypeError):
        client.write_edges(edges, **arguments)


def test_writes_and_reads_the_largest_batch(client, create_key):
    nodes = [create_key(f"node{index}") for index in range(10_000)]

    client.write_edges((node, nodes[0]) for node in nodes)

    assert {component.size for component in client.read_components(nodes).components} == {10_000}


def test_concurrent_calls_get_their_own_answers(cluster, client, create_key):
    def create_edges(prefix, size):
        return [(create_key(f"{prefix}{size}"), create_key(f"{prefix}{size}-{index}")) for index in range(size - 1)]

    def write_from_thread(size):
        return client.write_edges(create_edges("thread", size), check=[create_key(f"thread{size}")])

    async def write_from_tasks():
        async with AsyncClient(cluster.urls, cluster.create_options()) as async_client:
            return await asyncio.gather(
                *(
                    async_client.write_edges(create_edges("task", size), check=[create_key(f"task{size}")])
                    for size in sizes
                )
            )

    sizes = list(range(2, 100))
    with ThreadPoolExecutor(16) as executor:
        assert [result.components[0].size for result in executor.map(write_from_thread, sizes)] == sizes
    assert [result.components[0].size for result in asyncio.run(write_from_tasks())] == sizes


@pytest.mark.parametrize(
    ("overrides", "expected_code"),
    [
        ({"role": "read"}, "PERMISSION_DENIED"),
        ({"token": "wrong"}, "UNAUTHENTICATED"),
        ({"ca_file": None, "timeout_seconds": 2}, "CONNECTION_FAILED"),
        ({"cluster_id": "other", "timeout_seconds": 2}, "CONNECTION_FAILED"),
    ],
)
def test_refused_write_stores_nothing(cluster, client, create_key, overrides, expected_code):
    with (
        Client(cluster.urls, cluster.create_options(**overrides)) as refused,
        pytest.raises(StitchgraphError) as failure,
    ):
        refused.write_edges([(create_key("a"), create_key("b"))])

    assert (type(failure.value), failure.value.code) == (StitchgraphError, expected_code)
    assert client.read_component(create_key("a")).component_id is None


def test_examples_of_the_manual_print_their_output(cluster):
    page = (Path(__file__).parents[2] / "docs" / "python.md").read_text()
    examples = re.findall(r"```python\n(.*?)```\n\n```output\n(.*?)```", page, re.DOTALL)
    assert len(examples) == 2

    for code, expected_output in examples:
        process = subprocess.run(
            [sys.executable, "-c", code.replace("https://db1.example.com:7400", cluster.urls[0])],
            cwd=cluster.directory.parent,
            env=os.environ,
            capture_output=True,
            text=True,
            timeout=60,
        )
        assert (process.stdout, process.stderr) == (expected_output, "")
