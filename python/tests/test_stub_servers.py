"""Behavior that needs scripted servers."""

import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from stitchgraph import Client, ClientOptions, StitchgraphError, UnknownOutcomeError
from stitchgraph._schema import stitchgraph_pb2 as schema


class StubServer:
    """Answers with the items of `responses`, where None is no answer, and then with version 1."""

    def __init__(self, cluster_id, responses=()):
        self.cluster_id = cluster_id
        self.responses = list(responses)
        self.requests = []
        self.has_request = threading.Event()
        handler = grpc.stream_stream_rpc_method_handler(
            self.answer_requests, schema.Request.FromString, schema.Response.SerializeToString
        )
        service = grpc.method_handlers_generic_handler("stitchgraph.v1.Stitchgraph", {"Exchange": handler})
        self.server = grpc.server(ThreadPoolExecutor(8), [service])
        self.url = f"http://127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def answer_requests(self, requests, context):
        yield schema.Response(routing=schema.Routing(cluster_id=self.cluster_id))
        for request in requests:
            self.requests.append(request)
            self.has_request.set()
            result_field = {"write_edges": "edges_written", "write_bans": "bans_written"}.get(
                request.WhichOneof("call"), "components"
            )
            fields = self.responses.pop(0) if self.responses else {result_field: {"version": 1}}
            if fields is not None:
                yield schema.Response(id=request.id, **fields)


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
