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
- **Still open:** that `down`, in `flow_that_delivers_to_a_returned_relay_with_an_earlier_version_is_not_down`. The link state has one bit for a link, which
  must also keep new routes off a relay that cannot install them.
- **Considered for that, and not built.** Confirming the link if the versions differ only in keys lets the leader route to a relay that installs nothing, so a flow could be `protected` and deliver nothing.
  Letting that relay install flows would give them to clients whose certificates the version revokes. A second bit, used only for reported states, is safe only if each egress confirms each flow to its ingress.
