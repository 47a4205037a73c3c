"""The attempts of one call: retries, hedges and the deadline."""

import asyncio
import copy
import random

from stitchgraph._errors import REJECTION_CODES, TRANSIENT_CODES, StitchgraphError, UnknownOutcomeError
from stitchgraph._pool import StreamPool
from stitchgraph._schema import stitchgraph_pb2 as schema
from stitchgraph._stream import Attempt, Stream

_STREAM_POLL_SECONDS = 0.005
_MIN_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 0.25
_OVERLOAD_BACKOFF_SECONDS = 0.1
_MAX_CONCURRENT_ATTEMPTS = 2
_MAX_ATTEMPT_SECONDS = 60.0


class Call:
    """Every call is idempotent, so any number of its attempts may take effect."""

    def __init__(
        self, pool: StreamPool, request: schema.Request, result_field: str, deadline: float, failover_delay: float
    ) -> None:
        self._pool = pool
        self._request = request
        self._result_field = result_field
        self._deadline = deadline
        self._loop = asyncio.get_running_loop()
        wait_seconds = request.read_changes.wait_millis / 1000  # A healthy server may hold the response this long.
        self._hedge_delay = wait_seconds + min(failover_delay, (deadline - wait_seconds - self._loop.time()) / 2)
        self._max_attempt_seconds = wait_seconds + _MAX_ATTEMPT_SECONDS
        self._attempts: list[Attempt] = []
        self._next_attempt_time = 0.0
        self._backoff_seconds = 0.0
        self._failed_stream: Stream | None = None
        self._last_error: StitchgraphError | None = None
        self._may_be_stored = False

    async def execute(self) -> schema.Response:
        try:
            return await self._run_attempts()
        except StitchgraphError as error:
            is_write = self._request.WhichOneof("call") in ("write_edges", "write_bans")
            if is_write and (self._may_be_stored or any(attempt.is_sent for attempt in self._attempts)):
                raise UnknownOutcomeError(error.code, error.message) from None
            raise
        finally:
            for attempt in self._attempts:
                attempt.response.cancel()

    async def _run_attempts(self) -> schema.Response:
        while (now := self._loop.time()) < self._deadline:
            if now >= self._next_attempt_time:
                self._start_attempt(now)
            wait_seconds = min(self._next_attempt_time, self._deadline) - now
            if self._attempts:
                responses = [attempt.response for attempt in self._attempts]
                await asyncio.wait(responses, timeout=wait_seconds, return_when=asyncio.FIRST_COMPLETED)
            else:
                await asyncio.sleep(wait_seconds)
            for attempt in [attempt for attempt in self._attempts if attempt.response.done()]:
                self._attempts.remove(attempt)
                response = attempt.response.result()
                if response.WhichOneof("result") == self._result_field:
                    return response
                code = response.error.code or "INVALID_RESPONSE"
                message = response.error.message or f"the response lacks {self._result_field}"
                self._handle_failure(attempt, StitchgraphError(code, message))
        error = self._last_error or (None if self._attempts else self._pool.last_error)
        if error is None:
            raise StitchgraphError("DEADLINE_EXCEEDED", "no server has answered within the timeout")
        raise StitchgraphError(error.code, error.message)

    def _start_attempt(self, now: float) -> None:
        for attempt in self._attempts:
            attempt.stream.record_delay(attempt)
        if len(self._attempts) == _MAX_CONCURRENT_ATTEMPTS:
            self._next_attempt_time = self._deadline
            return
        stream = self._pool.select_stream([attempt.stream for attempt in self._attempts], self._failed_stream)
        pool_error = self._pool.last_error
        if stream is not None:
            attempt_deadline = min(self._deadline, now + self._max_attempt_seconds)
            self._attempts.append(stream.send_request(self._request, attempt_deadline))
            self._next_attempt_time = now + self._hedge_delay
            self._drop_wait()
        elif not self._attempts and pool_error is not None and pool_error.code in REJECTION_CODES:
            raise StitchgraphError(pool_error.code, pool_error.message)
        else:
            self._next_attempt_time = now + _STREAM_POLL_SECONDS

    def _drop_wait(self) -> None:
        """Only the first attempt waits for events, because another whole wait would outlast the call."""
        wait_seconds = self._request.read_changes.wait_millis / 1000
        if wait_seconds > 0:
            self._request = copy.deepcopy(self._request)
            self._request.read_changes.wait_millis = 0
            self._hedge_delay -= wait_seconds

    def _handle_failure(self, attempt: Attempt, error: StitchgraphError) -> None:
        self._may_be_stored |= attempt.is_sent and error.code not in REJECTION_CODES
        has_new_token = error.code == "UNAUTHENTICATED" and self._pool.replace_token(attempt.stream)
        if error.code not in TRANSIENT_CODES and not has_new_token:
            raise error
        self._last_error = error
        self._failed_stream = attempt.stream
        if error.code == "RESOURCE_EXHAUSTED":
            self._backoff_seconds = max(self._backoff_seconds, _OVERLOAD_BACKOFF_SECONDS)
        self._next_attempt_time = self._loop.time() + self._backoff_seconds * random.uniform(0.5, 1)
        self._backoff_seconds = min(max(2 * self._backoff_seconds, _MIN_BACKOFF_SECONDS), _MAX_BACKOFF_SECONDS)
