"""Client for the flatwire relay overlay."""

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
