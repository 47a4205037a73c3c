"""The exceptions of a call."""

from collections.abc import Sequence

# With these codes the server has refused a request as a whole, so a write has stored nothing.
REJECTION_CODES = frozenset(
    {
        "INVALID_ARGUMENT",
        "UNAUTHENTICATED",
        "PERMISSION_DENIED",
        "FAILED_PRECONDITION",
        "VERSION_EXPIRED",
        "PAYLOAD_TOO_LARGE",
    }
)

# With these codes the same call may succeed later, or on another server.
TRANSIENT_CODES = frozenset({"RESOURCE_EXHAUSTED", "UNAVAILABLE", "DEADLINE_EXCEEDED", "CONNECTION_FAILED"})


class StitchgraphError(Exception):
    """A call has failed. Unless the exception is of a subclass, the call has stored nothing.

    `code` is an error code of the HTTP API, `CONNECTION_FAILED`, `INVALID_RESPONSE` or `CANCELLED`.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class UnknownOutcomeError(StitchgraphError):
    """A write has failed after it was sent, so any part of it may be stored."""


class SkippedNodesError(StitchgraphError):
    """A ban or unban has taken effect in `version`, except for `skipped_nodes`.

    Each of those is in `blocked_nodes`, or has a request for the opposite state after the call's `based_on_version`.
    """

    def __init__(self, version: int, skipped_nodes: Sequence[str], blocked_nodes: Sequence[str]) -> None:
        super().__init__("CONFLICT", f"skipped {len(skipped_nodes)} nodes, of which the first is {skipped_nodes[0]!r}")
        self.args = (version, skipped_nodes, blocked_nodes)  # Pickling passes these to the constructor.
        self.version = version
        self.skipped_nodes = skipped_nodes
        self.blocked_nodes = blocked_nodes
