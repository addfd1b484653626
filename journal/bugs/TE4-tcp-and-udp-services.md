# TE4: errors of TCP and UDP services

Found by a model tester on 0.7.0. Its stale commands after a stall are among the [gateway's leads](gateway-leads.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 20 clients exceeded the limit of 32 connections | A closed connection counted until its end was read, which waits for a token | An accept waits up to 5 s while streams are queued for the flow | `limit_does_not_count_connections_whose_end_is_still_unread` |
| A wildcard UDP service replied from another address | The kernel chose the source | It uses the address of the device's last datagram, while the host has that | `test_wildcard_udp_service_replies_from_the_address_that_was_polled` |
| A device that wrote and reset at once lost its bytes | `SO_ERROR` made the reset look like a failed connect | A peek gives the connect's result | `connect_keeps_the_bytes_that_precede_an_immediate_reset` |

**Cost.** A connection past the limit is reset after 20 ms, or 5 s on a saturated flow, and delays the accepts behind it.
