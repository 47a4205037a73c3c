"""The calls on one gRPC stream."""

import asyncio
import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import grpc

from stitchgraph._errors import StitchgraphError
from stitchgraph._options import ServerUrl
from stitchgraph._schema import stitchgraph_pb2 as schema

_METHOD = "/stitchgraph.v1.Stitchgraph/Exchange"
_CHANNEL_OPTIONS = (
    ("grpc.use_local_subchannel_pool", 1),  # A new stream gets a new connection.
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", 16 << 20),
)
_OPEN_TIMEOUT_SECONDS = 3.0
_SUSPICION_TIMEOUT_SECONDS = 5.0
_REFUSAL_CODES = ("UNAVAILABLE", "DEADLINE_EXCEEDED")


@dataclass(eq=False)
class Attempt:
    """One copy of a call on one stream. Cancelling `response` before `is_sent` keeps it unsent."""

    stream: "Stream"
    request: schema.Request
    start_time: float
    deadline: float
    response: asyncio.Future[schema.Response]
    is_sent: bool = False


class Stream:
    """One connection to one server. It opens in the background, and calls `on_change` when its state has changed."""

    def __init__(
        self,
        url: ServerUrl,
        ca_bytes: bytes | None,
        token: str | None,
        cluster_id: str | None,
        on_change: Callable[[], None],
    ) -> None:
        self.url = url
        self.token = token
        self.routing: schema.Routing | None = None  # None until the stream is open.
        self.error: StitchgraphError | None = None  # Why the stream has ended.
        self._on_change = on_change
        self._loop = asyncio.get_running_loop()
        self._unsent_attempts: asyncio.Queue[Attempt] = asyncio.Queue()
        self._sent_attempts: dict[int, Attempt] = {}
        self._answer_time = self._loop.time()
        self._is_avoided = False
        self._close_timer: asyncio.TimerHandle | None = None
        self._start_close_timer(_OPEN_TIMEOUT_SECONDS)
        metadata = [] if cluster_id is None else [("stitchgraph-cluster-id", cluster_id)]
        if token is not None:
            metadata.append(("authorization", f"Bearer {token}"))
        self.task = self._loop.create_task(self._receive_responses(ca_bytes, metadata))

    def is_open(self) -> bool:
        return self.routing is not None and self.error is None

    def is_healthy(self) -> bool:
        """Returns False if the server is silent, refuses calls, or asks to be avoided."""
        return self.is_open() and self._close_timer is None and not self._is_avoided

    def is_idle(self) -> bool:
        return self._unsent_attempts.empty() and not self._sent_attempts

    def send_request(self, request: schema.Request, deadline: float) -> Attempt:
        attempt = Attempt(self, request, self._loop.time(), deadline, self._loop.create_future())
        self._unsent_attempts.put_nowait(attempt)
        return attempt

    def record_delay(self, attempt: Attempt) -> None:
        """Suspects the server if it has answered nothing since `attempt` began. The stream closes if that lasts."""
        if self._answer_time <= attempt.start_time and self._close_timer is None and self.error is None:
            self._start_close_timer(max(attempt.deadline - self._loop.time(), _SUSPICION_TIMEOUT_SECONDS))
            self._on_change()

    def close(self, code: str, reason: str) -> None:
        if self.error is not None:
            return
        self.error = StitchgraphError(code, f"the stream to {self.url} has ended: {reason}")
        self._stop_close_timer()
        self.task.cancel()
        attempts = list(self._sent_attempts.values())
        while not self._unsent_attempts.empty():
            attempts.append(self._unsent_attempts.get_nowait())
        error = schema.Error(code="CONNECTION_FAILED", message=self.error.message)
        for attempt in attempts:
            if not attempt.response.done():
                attempt.response.set_result(schema.Response(error=error))
        self._on_change()

    def _start_close_timer(self, delay_seconds: float) -> None:
        reason = f"no answer for {delay_seconds:.0f} s"
        self._close_timer = self._loop.call_later(delay_seconds, self.close, "CONNECTION_FAILED", reason)

    def _stop_close_timer(self) -> None:
        if self._close_timer is not None:
            self._close_timer.cancel()
            self._close_timer = None
            self._on_change()

    async def _send_requests(self, exchange: grpc.aio.StreamStreamCall) -> None:
        for request_id in itertools.count(1):
            attempt = await self._unsent_attempts.get()
            if not attempt.response.done():
                attempt.is_sent = True
                self._sent_attempts[request_id] = attempt
                attempt.request.id = request_id
                attempt.request.timeout_millis = max(1, math.ceil(1000 * (attempt.deadline - self._loop.time())))
                try:
                    await exchange.write(attempt.request.SerializeToString())
                except (grpc.aio.AioRpcError, grpc.aio.InternalError, asyncio.InvalidStateError):
                    return  # The stream has ended, and the receiving task gets its status.

    async def _receive_responses(self, ca_bytes: bytes | None, metadata: Sequence[tuple[str, str]]) -> None:
        target = "dns:///" + self.url.format_authority()
        if self.url.is_secure:
            channel = grpc.aio.secure_channel(target, grpc.ssl_channel_credentials(ca_bytes), _CHANNEL_OPTIONS)
        else:
            channel = grpc.aio.insecure_channel(target, _CHANNEL_OPTIONS)
        async with channel:
            start_exchange = channel.stream_stream(_METHOD, response_deserializer=schema.Response.FromString)
            exchange = start_exchange(metadata=tuple(metadata))
            sender = self._loop.create_task(self._send_requests(exchange))
            try:
                async for response in exchange:
                    self._handle_response(response)
            except grpc.aio.AioRpcError as error:
                is_denied = error.code() in (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED)
                self.close(error.code().name if is_denied else "CONNECTION_FAILED", str(error.details()))
            finally:
                sender.cancel()
                self.close("CONNECTION_FAILED", "closed by the server")

    def _handle_response(self, response: schema.Response) -> None:
        if response.HasField("routing"):
            if self.routing is None:
                self._stop_close_timer()
            routing = self.routing = response.routing
            self._is_avoided = any(server.avoid and server.id == routing.server_id for server in routing.servers)
            self._on_change()
        elif (attempt := self._sent_attempts.pop(response.id, None)) is not None:
            if response.error.code in _REFUSAL_CODES:
                self.record_delay(attempt)
            else:
                self._answer_time = self._loop.time()
                self._stop_close_timer()
            if not attempt.response.done():
                attempt.response.set_result(response)
