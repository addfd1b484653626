"""Checks of standing circuits. Each `circuits` event spans the publication of one version."""

from collections.abc import Iterator

from check_messages import index_messages
from record import Event, select_events


def is_revoked(events: list[Event], event: Event, instant: str) -> bool:
    """Return whether `event` follows the `instant` field of a version that revokes its flow."""
    return any(
        event["flow"] in version["revoked"] and version[instant] < event["time"]
        for version in select_events(events, "circuits")
    )


def check_listed_circuits(events: list[Event]) -> Iterator[str]:
    """Between two publications, the ledger holds exactly the version's circuits."""
    versions = select_events(events, "circuits")
    for ledger in select_events(events, "ledger"):
        begun = [version for version in versions if version["start"] < ledger["time"]]
        if begun and begun[-1]["time"] < ledger["start"]:
            flows = sorted(
                f"{flow['spec']['source']}/{flow['name']}"
                for flow in ledger["flows"]
                if flow["name"].startswith("circuit-")
            )
            if flows != begun[-1]["flows"]:
                yield f"the list at {ledger['time']:.3f} has {flows} after {begun[-1]}"


def check_revoked_circuits(events: list[Event]) -> Iterator[str]:
    """A revoked circuit delivers again only while no relay of its routes has the later version.

    An `outdated` event spans that time.
    """
    outages = select_events(events, "outdated")
    versions, offers = (
        select_events(events, "circuits"),
        index_messages(events, "offer"),
    )
    for delivery in select_events(events, "delivery"):
        offer = offers.get(delivery["message"])
        if (
            offer
            and is_revoked(versions, offer, "time")
            and not any(
                outage["start"] < offer["time"] < outage["time"] for outage in outages
            )
        ):
            yield f"{offer} was delivered after the revocation of its circuit"
