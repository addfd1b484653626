# 12.4: a relay that resumes from a memory snapshot stays cut off

**Found by** reading; [9.4](9.4-repeated-nonces.md) left it open.

**Cause.** Its cell indices were rolled back, and its boot identifier was the same. The neighbors dropped its cells as replays, also after a new handshake, for as long as the snapshot was old.

**Fix.** A status that acknowledges a cell which was not sent yet makes the relay end that link's sessions and take a new boot identifier for it. The neighbor then starts its replay state again, as after a restart, and
needs no change. A neighbor that lies restarts only its own link.

The test then showed a second cause: an initiator repeats one message until it is answered, and the neighbor's filter drops a handshake message that it has seen with a higher index. An initiator now draws new messages
after 1, 2, 4 and so on rounds of its suites.

**Test.** `relay_that_resumes_from_a_snapshot_returns_to_service`, in virtual time. It covers the link layer; no real virtual machine was restored.
