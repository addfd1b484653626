"""Client for the flatwire relay overlay."""

# Imported now, so that the first `receive` does not spend a message's bound on it.
from . import _executor  # noqa: F401
from ._native import (
    Client,
    ConnectError,
    FlatwireError,
    Flow,
    FlowInfo,
    Message,
    PendingError,
    PendingMessage,
    RefusedError,
    RejectedError,
    TlsAddress,
)

__all__ = [
    "Client",
    "ConnectError",
    "FlatwireError",
    "Flow",
    "FlowInfo",
    "Message",
    "PendingError",
    "PendingMessage",
    "RefusedError",
    "RejectedError",
    "TlsAddress",
]
