# 22.10: after a restart, one DNP3 master got the reply for another

**Found by** a model tester, before the release. Two masters polled a device that replies to a fixed port, and its gateway restarted before the replies. The second reply reached the first master in 3 of 3 restarts, with no alarm for it.

**Cause.** Masters had just begun to share such a device, so several requests can be open. Only the first datagram after a start was marked as a possible reply to an earlier request.

**Fix.** For 10 s after a start, each DNP3 or Modbus reply that matches no request since then is marked too, and fails with an alarm if another client may await it.
Without `connect`, that holds only for DNP3, since a Modbus reply has the form of a request. Modbus requests of two masters are open together only if the device takes over 1 s.

**Test.** `test_replies_for_two_dnp3_masters_go_to_no_other_after_a_restart`.

**Cost.** With several peers, such a device's unsolicited DNP3 responses fail with an alarm in those 10 s, until their master has polled.
