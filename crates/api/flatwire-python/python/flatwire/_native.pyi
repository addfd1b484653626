from collections.abc import Sequence
from os import PathLike
from typing import Final, Literal, final, type_check_only

from typing_extensions import Self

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

class FlatwireError(Exception):
    """The base class of this package's exceptions."""

class ConnectError(FlatwireError):
    """No home relay is reachable and accepts the endpoint."""

class RefusedError(FlatwireError):
    """The planner refused the flow; the message names the cause."""

class PendingError(FlatwireError):
    """No planner answered within `timeout_s`; repeat the request to get its outcome."""

class RejectedError(FlatwireError):
    """The message was not sent."""

@final
class TlsAddress:
    """A relay's TLS listener as `host:port`, with the PEM files for mutual TLS."""

    def __new__(
        cls,
        address: str,
        *,
        relay_certificate_file: str | PathLike[str],
        certificate_file: str | PathLike[str],
        private_key_file: str | PathLike[str],
    ) -> Self: ...

@final
class FlowInfo:
    """An admitted flow. Each path is a list of relay names."""

    name: Final[str]
    destinations: Final[list[str]]
    protection: Final[Literal["full", "relay", "none"]]
    bound_ms: Final[float]
    paths: Final[list[list[str]]]

@final
class Message:
    """A received message. `age_ms` is an upper limit, and is within the flow's bound."""

    source: Final[str]
    flow: Final[str]
    sequence: Final[int]
    age_ms: Final[float]
    payload: Final[bytes]

@type_check_only
class _Confirmation:
    def send(self) -> None: ...

@final
class PendingMessage:
    """A sent message."""

    sequence: Final[int]
    def wait_for_outcomes(
        self,
    ) -> list[Literal["confirmed", "not_delivered", "unconfirmed"]]:
        """Return one outcome per destination within the bound plus 1 s, or raise RejectedError."""

@final
class Flow:
    """A sender session. The flow stays open until `Client.close_flow`."""

    info: Final[FlowInfo]
    @property
    def state(self) -> Literal["protected", "degraded", "down", "closed"]: ...
    @property
    def survives(self) -> list[str]:
        """The kinds of element of which any one may fail now without cutting the flow."""
    def send(self, payload: bytes) -> PendingMessage:
        """Send `payload` without blocking, or raise RejectedError."""
    def wait_for_capacity(self, timeout_s: float | None = None) -> None:
        """Block until the flow's burst and rate allow one more message."""

@final
class Client:
    """An endpoint, attached to its one or two home relays. It reconnects by itself."""

    def __new__(
        cls,
        endpoint: str,
        relays: Sequence[str | PathLike[str] | TlsAddress],
        *,
        receive: bool = False,
        timeout_s: float = 15.0,
    ) -> Self:
        """Attach as `endpoint`. `receive` makes this its receiver and fences the previous one."""
    def open_flow(
        self,
        name: str,
        destinations: Sequence[str],
        *,
        flow_class: Literal["trip", "alarm", "control", "telemetry", "other"],
        deadline_ms: float = 40.0,
        max_message_bytes: int = 250,
        burst_messages: int = 3,
        peak_messages_per_second: float = 10.0,
        protection: Literal["full", "relay", "none"] = "full",
        replace: bool = False,
    ) -> Flow:
        """Open the flow `name` unless it is open, and become its sender.

        With `replace`, an open flow with other parameters closes if the new one is admitted beside it.
        """
    def attach_flow(self, name: str) -> Flow:
        """Become the sender of the open flow `name`. Needs no planner."""
    def close_flow(self, name: str) -> bool:
        """Free the reservation of the flow `name`. Return whether it was open."""
    def list_flows(self) -> list[FlowInfo]:
        """Return the endpoint's outgoing flows."""
    def receive(self, timeout_s: float | None = None) -> Message:
        """Return the next message and confirm it to its sender, or raise TimeoutError."""
    def _take_message(self, timeout_s: float | None) -> Message: ...
    def _take_unconfirmed_message(self) -> tuple[Message, _Confirmation]: ...
    def wait_for_message(self, timeout_s: float | None = None) -> None:
        """Block until receive may return at once, or raise TimeoutError. Take no message."""
    def close(self) -> None:
        """End the session. Its flows stay open."""
    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...
