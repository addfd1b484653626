# TI1, TI4, TI5: errors in the gateway's fixes

Found by a model tester, before release.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| TI1 | GOOSE frames looped through a macvlan, or arrived twice from a bridge or `lo` | Since [TE3](TE3-publisher-on-the-gateway-host.md), every outgoing frame was carried | Injected frames have a mark that the socket filter drops. Outgoing frames are ignored on `lo` and on a bridge's port | `test_frame_that_the_host_bridges_or_injects_is_not_sent`, `test_frame_on_the_loopback_device_is_sent_once` |
| TI4 | Without heartbeats, one offline RTU cost 0.3 to 0.5 s of trips | The rule of [U10](U10-standby-behind-failed-switch.md) ignored the services' weights | The services with such devices must outweigh the others | `test_unreachable_device_does_not_outweigh_a_goose_service` |
| TI5 | A second write hid a command that had waited for a stall | The kernel reports the age of the latest data | The check also precedes the wait for a token | `test_command_that_waits_for_a_token_after_a_pause_is_discarded` |

**Cost.** Injected frames have `SO_MARK` 0x88b80000. Each frame of a local publisher costs a netlink query.

**Open.** TE3 remains on a bridge's port, where a packet socket cannot tell forwarded frames from local ones; `test_frame_of_a_local_publisher_on_a_bridge_port_is_sent` is the expected failure.
By reading, a second write can still hide data of a connection that was already waiting for a token or an accept when the stall ended.
