# V1: a key rotation lost every trip while its version crossed a slow grid

**Found by** a model tester, on release 0.6.0.

**How it showed.** The version took 5.5 s a hop. From 30 s after one end of a flow had it until the other did, no trip arrived, and the state was `protected`.

**Cause.** Each end dropped its sessions 30 s after its own adoption, and no new handshake could succeed between different versions. The edge kept the send key of the dropped session.

**Fix.** A node has an alternate static key: its previous one, or the next one, which it loads when `publish` asks whether it has it. It answers handshakes for both, and
initiates with both after three attempts. Only the replacement of the peer's key limits a session to 30 s, so revocation takes as long as before. The end of the sending
session invalidates the send key, which makes the flow `down`.

**Tests.** `key_rotation_keeps_a_session_while_one_end_lacks_the_version` (either end or both rotated) and `end_of_the_last_session_invalidates_the_send_key`.

**Cost.** The previous private key stays in memory until a restart. After a rotation, retries to an unreachable peer are two datagrams.

**Later.** V6 extends this to links and restarts: a relay's alternate keys now come from its key directory.
