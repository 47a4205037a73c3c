"""Keeps streams open to a few servers of one cluster."""

import asyncio
import contextlib
import itertools
import random
from collections import Counter
from collections.abc import Collection, Sequence
from pathlib import Path

from stitchgraph._errors import StitchgraphError
from stitchgraph._options import ClientOptions, ServerUrl
from stitchgraph._schema import stitchgraph_pb2 as schema
from stitchgraph._stream import Stream

_STREAM_COUNT = 3
_MAX_STREAM_COUNT = 2 * _STREAM_COUNT
_RECONNECT_SECONDS = 0.25
_DISCOVERY_SECONDS = 0.2


class StreamPool:
    """Spare streams are open in advance, so a failover waits for no handshake. Owned by one event loop."""

    def __init__(self, urls: str | Sequence[str], options: ClientOptions) -> None:
        self.cluster_id = options.cluster_id
        self.last_error: StitchgraphError | None = None  # Of the last stream that has ended.
        self._options = options
        self._seed_urls = options.parse_urls(urls)
        self._ca_bytes = None if options.ca_file is None else Path(options.ca_file).read_bytes()
        self._routing: schema.Routing | None = None
        self._servers: dict[ServerUrl, schema.Routing.Server] = {}
        self._streams: list[Stream] = []
        self._duplicate_streams: set[Stream] = set()  # An earlier healthy stream has the same server.
        self._dial_times: dict[ServerUrl, float] = {}
        self._first_answer_time: float | None = None
        self._turns = itertools.count()
        self._has_changed = asyncio.Event()
        self._task: asyncio.Task[None] | None = None
        self._is_closed = False

    def select_stream(self, busy_streams: Collection[Stream], failed_stream: Stream | None) -> Stream | None:
        """Takes turns among the best open streams other than `busy_streams`."""
        if self._is_closed:
            raise StitchgraphError("CANCELLED", "the client is closed")
        if self._task is None:
            self._task = asyncio.get_running_loop().create_task(self._maintain_streams())
        elif self._task.get_loop() is not asyncio.get_running_loop():
            raise RuntimeError("an AsyncClient belongs to the event loop of its first call")
        ranks = {
            stream: (
                any(stream.url.is_same_server(busy.url) for busy in busy_streams),
                not stream.is_healthy(),
                stream is failed_stream,
                stream in self._duplicate_streams,
            )
            for stream in self._streams
            if stream.routing and stream.routing.cluster_id == self.cluster_id
            if stream.is_open() and stream not in busy_streams
        }
        best_streams = [stream for stream, rank in ranks.items() if rank == min(ranks.values())]
        return best_streams[next(self._turns) % len(best_streams)] if best_streams else None

    def replace_token(self, refused_stream: Stream) -> bool:
        """Returns True if there is a newer token than that of `refused_stream`, and closes the streams with that."""
        if self._read_token() == refused_stream.token:
            return False
        for stream in self._streams:
            if stream.token == refused_stream.token:
                stream.close("CONNECTION_FAILED", "its token was replaced")
        return True

    async def close(self) -> None:
        self._is_closed = True
        tasks = [stream.task for stream in self._streams]
        if self._task is not None:
            self._task.cancel()
            tasks.append(self._task)
        for stream in self._streams:
            stream.close("CANCELLED", "the client is closed")
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _maintain_streams(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            self._has_changed.clear()
            if self.cluster_id is None:
                self._select_cluster(loop.time())
            self._drop_streams()
            self._learn_servers()
            self._open_streams(loop.time())
            timer = loop.call_later(_RECONNECT_SECONDS, self._has_changed.set)
            await self._has_changed.wait()
            timer.cancel()

    def _select_cluster(self, now: float) -> None:
        """Takes the cluster of most URLs, or else that of all that answer soon after the first."""
        votes = Counter(stream.routing.cluster_id for stream in self._streams if stream.routing)
        if not votes:
            return
        if self._first_answer_time is None:
            self._first_answer_time = now
        cluster_id, vote_count = votes.most_common(1)[0]
        has_waited = now - self._first_answer_time >= _DISCOVERY_SECONDS
        if 2 * vote_count > len(self._seed_urls) or (has_waited and len(votes) == 1):
            self.cluster_id = cluster_id
        elif has_waited:
            self.last_error = StitchgraphError("INVALID_ARGUMENT", f"the URLs lead to the clusters {sorted(votes)}")

    def _drop_streams(self) -> None:
        healthy_streams = list(filter(Stream.is_healthy, self._streams))
        self._duplicate_streams = {
            later
            for earlier, later in itertools.combinations(healthy_streams, 2)
            if later.url.is_same_server(earlier.url)
        }
        if self.cluster_id is not None:
            open_streams = sorted(
                filter(Stream.is_open, self._streams),
                key=lambda stream: (stream in self._duplicate_streams, not stream.is_healthy()),
            )
            for index, stream in enumerate(open_streams):
                if stream.routing and stream.routing.cluster_id != self.cluster_id:
                    stream.close("CONNECTION_FAILED", f"it belongs to cluster_id={stream.routing.cluster_id}")
                elif (index >= _STREAM_COUNT or stream in self._duplicate_streams) and stream.is_idle():
                    stream.close("CONNECTION_FAILED", "it was a surplus stream")
        for stream in self._streams:
            self.last_error = stream.error or self.last_error
        self._streams = [stream for stream in self._streams if stream.error is None]
        if any(map(Stream.is_healthy, self._streams)) and self.cluster_id is not None:
            self.last_error = None

    def _learn_servers(self) -> None:
        """Behind a proxy, no server reports the URL in use as its own, and the client keeps to its URLs."""
        stream = next(filter(Stream.is_healthy, self._streams), None)
        routing = stream.routing if stream else None
        if stream is None or routing is None or routing is self._routing or routing.cluster_id != self.cluster_id:
            return
        self._routing = routing
        servers = {}
        for server in routing.servers:
            with contextlib.suppress(ValueError):
                url = ServerUrl.parse(server.url)
                if url.is_secure == stream.url.is_secure and self._options.may_connect(url):
                    servers[url] = server
        if any(server.id == routing.server_id and url.is_same_server(stream.url) for url, server in servers.items()):
            self._servers = servers

    def _open_streams(self, now: float) -> None:
        healthy_count = sum(map(Stream.is_healthy, self._streams))
        covered_urls = [
            stream.url
            for stream in self._streams
            if (stream.is_healthy() or not stream.is_open()) and stream not in self._duplicate_streams
        ]
        urls = [
            url
            for url in dict.fromkeys([*self._servers, *([] if self._servers and healthy_count else self._seed_urls)])
            if now - self._dial_times.get(url, float("-inf")) >= _RECONNECT_SECONDS
            and not any(map(url.is_same_server, covered_urls))
            and not (healthy_count and self._is_avoided(url))
        ]
        random.shuffle(urls)
        urls.sort(key=lambda url: self._dial_times.get(url, 0.0))
        if self.cluster_id is not None:
            urls = urls[: max(0, min(_STREAM_COUNT - len(covered_urls), _MAX_STREAM_COUNT - len(self._streams)))]
        for url in urls:
            self._dial_times[url] = now
            self._open_stream(url)

    def _open_stream(self, url: ServerUrl) -> None:
        try:
            token = self._read_token()
        except StitchgraphError as error:
            self.last_error = error
            return
        self._streams.append(Stream(url, self._ca_bytes, token, self.cluster_id, self._has_changed.set))

    def _read_token(self) -> str | None:
        try:
            return self._options.read_token()
        except Exception as error:  # The caller's function may raise anything.
            raise StitchgraphError("UNAUTHENTICATED", f"reading the token has failed: {error}") from None

    def _is_avoided(self, url: ServerUrl) -> bool:
        return url in self._servers and self._servers[url].avoid
