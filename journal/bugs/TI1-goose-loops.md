# TI1: GOOSE frames looped through a macvlan, or arrived twice from a bridge or `lo`

- **Found by** a model tester, before release.
- **Cause.** Since [TE3](TE3-publisher-on-the-gateway-host.md), every outgoing frame was carried.
- **Fix.** Injected frames have a mark that the socket filter drops. Outgoing frames are ignored on `lo`, and on a bridge's port unless their source address is the host's.
- **Tests.** `test_frame_that_the_host_bridges_or_injects_is_not_sent` and `test_frame_on_the_loopback_device_is_sent_once`. Both fail with the fix reverted.
  They count the sent frames after a later marker frame has raised its alarm, so they need no sleep.
- **Cost.** Injected frames have `SO_MARK` 0x88b80000. An outgoing frame with a foreign source address costs a netlink query.
