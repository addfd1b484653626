# V6: a key rotation disconnects a relay that is still fetching the version

- **Found by** a model tester. The key of a stub's only neighbor was rotated in a version with 12,000 certificates, behind a schedule of
  160 kbit/s. After 60 s the link ended permanently, and `publish` exited 0.
- **Causes.**
  1. A link ended its session 60 s after the relay's *own* key changed, and made handshakes only with the listed key. A restart of either end did the same at once.
  2. The version was one reply, with a timeout of 30 s. The abandoned reply blocked the channel, so the download took over twice as long.
     By the code, a reply also expired below 10 kB/s.
- **Fix.** A relay accepts only the peer's listed key, but authenticates itself with any key of its key directory, on links and end to end.
  Only the replacement of the peer's key limits a session, so revocation still takes at most 60 s. A responder can request a rekey.
  This replaces the key probe of 2.11. A version crosses a link in resumable pages of about 500 ms.
- **Rejected.** Only removing the timer: it covers no restart, and not the rotation of the stub's own key. One alternate key that
  `publish` announces (V1's first fix): a restart loses it.
- **Failed attempt.** A rekey at each change of the local keys caused a redundant handshake, which `a_static_key_rotates_without_loss` detected.
- **Tests.** `a_key_rotation_loses_no_record_while_one_end_lacks_the_version`, `a_restarted_relay_connects_while_one_end_lacks_a_key_rotation`,
  `a_relay_fetches_a_large_version_that_replaces_its_own_and_all_neighbors_keys`, `operations/transfer/tests.rs`.
- **On real processes**, at 80 kbit/s with both ends' keys rotated: 193 of 193 trips confirmed during a rollout of 84 s, and a flow that opened
  meanwhile delivered. After a restart of the neighbor, the stub or the ingress, trips resumed. The flow then shows `down` until the stub has the
  version, since a link that returns to an outdated relay is advertised as down.
- **Cost.** A new link message and peer request. A round trip for each page. The key directory is read every 2 s. While it holds further keys,
  each costs one decryption for each rejected cell, and a link can connect one retry (40 ms or 4 slots) later.
- **Fix of that `down`.** A link was held down because its outdated end might run another schedule. Neighbors now exchange a checksum of the links, endpoints, circuits and relay states, and an equal
  one confirms the link. An earlier objection, a flow that is `protected` at an egress which installs nothing, no longer applies: an ingress verifies the egress of each replacement route.
  The test is `flow_that_delivers_to_a_returned_relay_with_an_earlier_version_is_not_down`, which was the expected failure.
- **Its cost.** 4 bytes in each link-state record. Until such a relay has the version, the leader may choose it as a home, as it does with an outdated relay whose links never failed. That open or repair waits for the version, or is refused after 3 s.
- **Not changed.** After a version that changes one of those parts, the links stay out of service. Messages may pass, but no bound holds for them
  (`links_of_a_returned_relay_that_lacks_a_change_of_schedules_stay_out_of_service`). `links_of_a_returning_relay_stay_down_until_it_has_the_current_network` raised only the version's number, and now also changes a schedule.
  That includes changes that affect no running flow. The expected failure is `flow_is_not_down_at_a_returned_relay_that_lacks_only_an_added_endpoint`.
- **A digest for each link (10.5).** The checksum now covers only the link's schedules, latencies and capacity, and whether its ends forward. Two things had relied on the wider one:
  - A link between two outdated relays is compared by nobody. A relay that has such a link therefore sends the checksum of all links, and its neighbor compares each packet
    again (`no_route_reaches_a_changed_link_between_two_outdated_relays`). Flows of such a group are still `down` after a version that changes any link's schedule, until it arrives.
  - An egress may lack a circuit that the version added. An ingress now verifies the egress of a circuit that it gets while that egress is cut off
    (`circuit_is_down_until_an_egress_that_missed_its_version_has_it`).
  - **Rejected:** an outdated relay holds its links to other outdated ones down. One neighbor with a version that is never committed would keep them down for good.
