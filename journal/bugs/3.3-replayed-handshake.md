# 3.3: one replayed handshake cell kept a link down

**Found by** a model tester, on release 0.5.0.

**How it showed.** While a line repeated one old handshake cell 100 times a second, a restarted neighbor never connected.

**Cause.** The key of handshake cells is static, and they had no replay protection. Each replay used up the read limit, got a reply, and replaced the pending session.

**Fix.** A link remembers the highest authenticated cell index of each of the last 256 handshake messages, in both roles and while it works too. Any other cell is counted and dropped.

**Test.** `replayed_handshake_cells_do_not_keep_a_link_down`, for each direction and a restart of each end.

**Cost.** 4 KiB for each link.

**Limit.** An old cell that this run of the relay has never seen looks like a delayed one. It is answered once, and can cost one attempt to connect. So can each of more than 256 recorded
handshakes, again and again. A timestamp would stop that, but would lock out a relay whose clock was set back.
