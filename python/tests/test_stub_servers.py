"""Behavior that needs scripted servers."""

import asyncio
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from stitchgraph import AsyncClient, Client, ClientOptions, SearchLimits, StitchgraphError, UnknownOutcomeError
from stitchgraph._schema import stitchgraph_pb2 as schema

STALL = object()


class StubServer:
    """Answers with the items of `responses`, and then with version 1. None is no answer, and STALL a late one."""

    def __init__(self, cluster_id, responses=()):
        self.cluster_id = cluster_id
        self.responses = list(responses)
        self.requests = []
        self.authorizations = []
        self.ended_stream_count = 0
        self.stall_end = threading.Event()
        self.has_request = threading.Event()
        handler = grpc.stream_stream_rpc_method_handler(
            self.answer_requests, schema.Request.FromString, schema.Response.SerializeToString
        )
        service = grpc.method_handlers_generic_handler("stitchgraph.v1.Stitchgraph", {"Exchange": handler})
        self.server = grpc.server(ThreadPoolExecutor(8), [service])
        self.url = f"http://127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def answer_requests(self, requests, context):
        self.authorizations.append(dict(context.invocation_metadata()).get("authorization"))
        context.add_callback(self.count_ended_stream)
        yield schema.Response(routing=schema.Routing(cluster_id=self.cluster_id))
        for request in requests:
            self.requests.append(request)
            self.has_request.set()
            result_field = {"write_edges": "edges_written", "write_bans": "bans_written"}.get(
                request.WhichOneof("call"), "components"
            )
            fields = self.responses.pop(0) if self.responses else {result_field: {"version": 1}}
            if fields is STALL:
                self.stall_end.wait(30)
                fields = {result_field: {"version": 1}}
            if fields is not None:
                yield schema.Response(id=request.id, **fields)

    def count_ended_stream(self):
        self.ended_stream_count += 1


def wait_until(condition):
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def create_error(code):
    return {"error": {"code": code, "message": "scripted"}}


@pytest.fixture
def start_stub():
    stubs = []

    def start_server(*arguments):
        stubs.append(StubServer(*arguments))
        return stubs[-1]

    yield start_server
    for stub in stubs:
        stub.server.stop(0)


def test_keeps_to_the_cluster_of_most_urls(start_stub):
    stubs = [start_stub("other"), start_stub("ours"), start_stub("ours")]

    with Client([stub.url for stub in stubs]) as client:
        for _ in range(30):
            client.write_edges([("a", "b")])

    assert [bool(stub.requests) for stub in stubs] == [False, True, True]


def test_refuses_urls_of_two_clusters(start_stub):
    stubs = [start_stub("first"), start_stub("second")]

    with Client([stub.url for stub in stubs]) as client, pytest.raises(StitchgraphError, match=r"first.*second"):
        client.write_edges([("a", "b")])

    assert not any(stub.requests for stub in stubs)


def test_all_attempts_of_a_ban_are_one_decision(start_stub):
    stub = start_stub("ours", [{"components": {"version": 7}}, create_error("UNAVAILABLE")])

    with Client(stub.url) as client:
        client.ban_nodes(["a"])

    first, second = (request.write_bans for request in stub.requests[1:])
    assert first == second
    assert first.based_on_version == 7
    assert first.idempotency_key


def test_rejection_after_an_unclear_attempt_is_an_unknown_outcome(start_stub):
    stub = start_stub("ours", [create_error("UNAVAILABLE"), create_error("INVALID_ARGUMENT")])

    with Client(stub.url) as client, pytest.raises(UnknownOutcomeError):
        client.write_edges([("a", "b")])


def test_response_of_another_kind_is_no_answer(start_stub):
    stub = start_stub("ours", [{"components": {"version": 7}}])

    with Client(stub.url) as client, pytest.raises(StitchgraphError, match="INVALID_RESPONSE"):
        client.read_connected("a", "b")


def test_two_clients_log_no_errors_and_close_independently(start_stub, caplog):
    stub = start_stub("ours")

    with Client(stub.url) as first_client:
        with Client(stub.url) as second_client:
            for _ in range(200):
                first_client.write_edges([("a", "b")])
                second_client.write_edges([("a", "b")])
        assert first_client.write_edges([("a", "b")]).version == 1

    assert caplog.messages == []


def test_close_fails_running_and_later_calls(start_stub):
    stub = start_stub("ours", [None] * 9)
    client = Client(stub.url, ClientOptions(timeout_seconds=60))

    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(client.write_edges, [("a", "b")])
        assert stub.has_request.wait(10)
        client.close()

        with pytest.raises(UnknownOutcomeError, match="CANCELLED"):
            write.result(10)
    with pytest.raises(StitchgraphError, match="CANCELLED"):
        client.read_version()


@pytest.mark.parametrize("url", ["db1:7400", "https://db1:7400/graph", "https://user:secret@db1", "http://db1:7400"])
def test_refuses_unusable_url_before_it_connects(url):
    with pytest.raises(ValueError, match="url") as failure:
        Client(url, ClientOptions(token="secret"))

    assert "secret" not in str(failure.value)


class DataFrame:
    columns = ("account_id",)

    def __iter__(self):
        return iter(self.columns)


@pytest.mark.parametrize("table", [DataFrame(), {"account_id": ["account:1"]}])
@pytest.mark.parametrize(
    "make_call",
    [
        lambda client, table: client.ban_nodes(table),
        lambda client, table: client.unban_nodes(nodes=table),
        lambda client, table: client.read_components(table),
        lambda client, table: client.find_path(table),
        lambda client, table: client.find_path(["a"], SearchLimits(edge_types=table)),
        lambda client, table: client.write_edges([("a", "b")], check=table),
    ],
)
def test_refuses_a_table_in_place_of_a_column(start_stub, table, make_call):
    stub = start_stub("ours")

    with Client(stub.url) as client, pytest.raises(TypeError, match="one column"):
        make_call(client, table)
    with pytest.raises(TypeError, match="one column"):
        asyncio.run(make_call(AsyncClient(stub.url), table))

    assert not stub.requests


def test_generator_argument_runs_on_the_calling_thread(start_stub):
    threads = []

    def list_edges():
        threads.append(threading.current_thread())
        yield ("a", "b")

    with Client(start_stub("ours").url) as client:
        client.write_edges(list_edges())

    assert threads == [threading.current_thread()]


def test_long_timeout_is_limited_for_each_attempt(start_stub):
    stub = start_stub("ours")

    with ThreadPoolExecutor(1) as executor, Client(stub.url) as client:
        assert executor.submit(client.read_version, timeout_seconds=1e9).result(10) == 1

    assert stub.requests[0].timeout_millis <= 60_001


def test_retries_with_a_rotated_token(start_stub):
    stub = start_stub("ours", [{"components": {"version": 1}}, create_error("UNAUTHENTICATED")])
    tokens = ["old"]

    with Client(stub.url, ClientOptions(token=lambda: tokens[-1])) as client:
        client.read_version()
        tokens.append("new")
        assert client.write_edges([("a", "b")]).version == 1
        stub.responses.append(create_error("UNAUTHENTICATED"))
        with pytest.raises(StitchgraphError, match="UNAUTHENTICATED"):
            client.read_version()

    assert stub.authorizations == ["Bearer old", "Bearer new"]


def test_closes_the_second_stream_to_a_server_that_answers_again(start_stub):
    stub = start_stub("ours", [STALL, STALL])

    with Client(stub.url) as client, ThreadPoolExecutor(1) as executor:
        read = executor.submit(client.read_version, timeout_seconds=30)
        wait_until(lambda: len(stub.requests) == 2)
        stub.stall_end.set()
        assert read.result() == 1
        wait_until(lambda: stub.ended_stream_count == 1)


def test_new_client_after_a_fork_names_the_fork(start_stub):
    program = f"""
import os, stitchgraph
with stitchgraph.Client({start_stub("ours").url!r}) as client:
    client.read_version()
os.getpid = lambda: -1  # A real fork can crash gRPC before the client runs.
stitchgraph.Client("http://127.0.0.1:1").read_version(timeout_seconds=0.1)
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=60)

    assert "RuntimeError: a Client was used before this process was forked" in result.stderr


def test_repeats_a_failed_read_of_changes_without_its_wait(start_stub):
    stub = start_stub("ours", [create_error("UNAVAILABLE"), {"change_page": {"next_cursor": "a"}}])

    with Client(stub.url) as client:
        client.read_changes(wait_millis=30_000)

    assert [request.read_changes.wait_millis for request in stub.requests] == [30_000, 0]
