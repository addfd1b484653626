# 12.7: flows behind two outdated relays were `down` after any change of a link

**Found by** a model's survey of release 0.12.0, as the remainder of [V6](V6-key-rotation-disconnects-slow-relay.md).

**Cause.** No relay compares a link between two outdated relays. Their neighbors therefore required a checksum of all links to be equal, which a change of any link anywhere broke.

**Fix.** A relay remembers which links have changed since each of its last 16 checksums. If the neighbor's checksum is one of those, the relay derives the outdated group from the link state, and puts the link in service
unless it or a link inside the group has changed. It repeats that at each change of the link state. Relays mark such links in their advertisements, with a combination of bits that earlier releases ignore, so each knows where the group ends.

**Rejected.** Deriving the group without that mark. Once one link to it is in service, the group looks like the whole network. Ending the test at that point would miss relays that join the group later.

**Remains.** The links stay out of service, as before, if the neighbor has restarted since the earlier version, has over 32 links, or the group contains a changed link. In that last case no bound holds on that link.

**Tests.** `outdated_relays_return_to_service_if_only_other_links_have_changed` and `outdated_group_leaves_service_once_a_changed_link_joins_it`.

**Cost.** One more advertisement when such a neighbor gets the version, and a walk over the group at each change of the link state.
