"""The blocking client."""

import asyncio
import functools
import inspect
import os
import threading
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Concatenate, ParamSpec, TypeVar

from stitchgraph import _codec as codec
from stitchgraph._async_client import _DEFAULT_OPTIONS, AsyncClient
from stitchgraph._errors import StitchgraphError
from stitchgraph._options import ClientOptions

_COLLECTION_PARAMETERS = frozenset({"edges", "nodes", "check"})
_THREAD_NAME = "stitchgraph-io"

_loops_by_process_id: dict[int, asyncio.AbstractEventLoop] = {}

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, _Parameters], Coroutine[Any, Any, _Result]],
) -> Callable[Concatenate["Client", _Parameters], _Result]:
    signature = inspect.signature(method)

    @functools.wraps(method)
    def call_method(client: "Client", /, *args: _Parameters.args, **kwargs: _Parameters.kwargs) -> _Result:
        call = signature.bind(client._async_client, *args, **kwargs)
        # An iterable may block or call a client, so it must not run on the I/O thread.
        for name in _COLLECTION_PARAMETERS & call.arguments.keys():
            call.arguments[name] = codec.list_items(name, call.arguments[name])
        if threading.current_thread().name == _THREAD_NAME:
            raise RuntimeError("a token function cannot call a Client, because it runs on the clients' I/O thread")
        with client._lock:
            loop = client._get_loop()
            future = asyncio.run_coroutine_threadsafe(method(*call.args, **call.kwargs), loop)
        return future.result()

    return call_method


class Client:
    """The calls of AsyncClient, blocking and thread-safe. All clients of a process share one I/O thread."""

    write_edges = _make_blocking(AsyncClient.write_edges)
    ban_nodes = _make_blocking(AsyncClient.ban_nodes)
    unban_nodes = _make_blocking(AsyncClient.unban_nodes)
    read_version = _make_blocking(AsyncClient.read_version)
    find_version = _make_blocking(AsyncClient.find_version)
    read_connected = _make_blocking(AsyncClient.read_connected)
    read_components = _make_blocking(AsyncClient.read_components)
    read_component = _make_blocking(AsyncClient.read_component)
    find_path = _make_blocking(AsyncClient.find_path)
    read_member_page = _make_blocking(AsyncClient.read_member_page)
    read_neighbor_page = _make_blocking(AsyncClient.read_neighbor_page)
    read_changes = _make_blocking(AsyncClient.read_changes)

    def __init__(self, urls: str | Sequence[str], options: ClientOptions = _DEFAULT_OPTIONS) -> None:
        self._async_client = AsyncClient(urls, options)
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._process_id = 0
        self._is_closed = False

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Fails the calls that are still running, and closes the client's connections."""
        with self._lock:
            loop = None if self._is_closed or self._process_id != os.getpid() else self._loop
            self._is_closed = True
        if loop is not None:
            asyncio.run_coroutine_threadsafe(self._async_client.close(), loop).result()

    def _get_loop(self) -> asyncio.AbstractEventLoop:
        if self._is_closed:
            raise StitchgraphError("CANCELLED", "the client is closed")
        if self._loop is None:
            self._process_id = os.getpid()
            self._loop = _get_shared_loop(self._process_id)
        elif self._process_id != os.getpid():
            raise RuntimeError("the client was used before this process was forked; make its first call after the fork")
        return self._loop


def _get_shared_loop(process_id: int) -> asyncio.AbstractEventLoop:
    """Returns the event loop of `process_id`, and starts its thread on first use.

    grpc.aio has one notification socket for each process. Several event loops race to read it, and log BlockingIOError.
    """
    if _loops_by_process_id.keys() - {process_id}:
        raise RuntimeError(
            "a Client was used before this process was forked, and gRPC's state does not survive a fork;"
            " make the first call of every client after the fork, or start workers with the method 'spawn'"
        )
    if process_id not in _loops_by_process_id:
        loop = asyncio.new_event_loop()
        # setdefault is atomic, and a forked process could inherit a lock in its acquired state.
        if _loops_by_process_id.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name=_THREAD_NAME, daemon=True).start()
        else:
            loop.close()
    return _loops_by_process_id[process_id]
